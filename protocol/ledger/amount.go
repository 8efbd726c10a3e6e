package ledger

import (
	"errors"
	"fmt"
	"strconv"
)

// ErrBadAmount marks money that is out of range or not a plain decimal.
var ErrBadAmount = errors.New("bad amount")

// Amount is money, in the smallest unit. JSON carries it as a string, since many parsers round large numbers.
type Amount uint64

// Add returns a+b, and false if that overflows.
func (a Amount) Add(b Amount) (Amount, bool) { return a + b, a+b >= a }

// Sub returns a-b, and false if b is larger.
func (a Amount) Sub(b Amount) (Amount, bool) { return a - b, b <= a }

func (a Amount) String() string { return strconv.FormatUint(uint64(a), 10) }

// MarshalText writes a decimal.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText reads a decimal.
func (a *Amount) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%w: %.24q is not a whole decimal number below 2^64", ErrBadAmount, text)
	}
	*a = Amount(n)
	return nil
}

// Work is an expected number of hashes: a block's difficulty, or their sum along a chain.
type Work uint64

func (w Work) String() string { return strconv.FormatUint(uint64(w), 10) }

// MarshalText writes a decimal.
func (w Work) MarshalText() ([]byte, error) { return []byte(w.String()), nil }

// UnmarshalText reads a decimal.
func (w *Work) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("work %.24q is not a whole decimal number below 2^64", text)
	}
	*w = Work(n)
	return nil
}
