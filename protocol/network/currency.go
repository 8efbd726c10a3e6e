package network

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// decimalsMax leaves room for one whole unit in 64 bits.
const decimalsMax = 19

var (
	unitPattern  = regexp.MustCompile(`^[A-Z]{1,12}$`)
	moneyPattern = regexp.MustCompile(`^([0-9]+)(?:\.([0-9]+))? ([A-Z]+)$`)
)

// Currency says how people write money. With the unit LAR and 2 decimals, an amount of 1250 is
// "12.50 LAR". The ledger and the API know only whole amounts, so it is no part of the chain id.
type Currency struct {
	Unit     string `json:"unit"`
	Decimals uint8  `json:"decimals"`
}

func (c *Currency) check() error {
	if c != nil && (!unitPattern.MatchString(c.Unit) || c.Decimals > decimalsMax) {
		return fmt.Errorf("the unit must be 1 to 12 capital letters, with at most %d decimals", decimalsMax)
	}
	return nil
}

// Format writes an amount with all its decimals, and the unit. If the currency is nil, it writes it bare.
func (c *Currency) Format(amount ledger.Amount) string {
	if c == nil {
		return amount.String()
	}
	digits := fmt.Sprintf("%0*d", int(c.Decimals)+1, uint64(amount))
	point := len(digits) - int(c.Decimals)
	return strings.TrimSuffix(digits[:point]+"."+digits[point:], ".") + " " + c.Unit
}

// Parse reads what [Currency.Format] writes, or a bare whole amount. Only text that names the unit
// is scaled, so "12" cannot be taken for "12 LAR". It never rounds. The currency may be nil.
func (c *Currency) Parse(text string) (amount ledger.Amount, _ error) {
	parts := moneyPattern.FindStringSubmatch(text)
	if parts != nil {
		whole, fraction, unit := parts[1], parts[2], parts[3]
		if c == nil {
			return 0, errors.New("no unit is named, by a network file or by `network init --unit`, so give a whole amount")
		}
		if unit != c.Unit || len(fraction) > int(c.Decimals) {
			return 0, fmt.Errorf("%q is not in %s with at most %d decimals", text, c.Unit, c.Decimals)
		}
		digits := whole + fraction + strings.Repeat("0", int(c.Decimals)-len(fraction))
		text = strings.TrimLeft(digits[:len(digits)-1], "0") + digits[len(digits)-1:]
	}
	err := amount.UnmarshalText([]byte(text))
	if err != nil && parts == nil && c != nil && c.Decimals > 0 {
		err = fmt.Errorf("%w; give the smallest units, or write it like %q", err, c.Format(1250))
	}
	return amount, err
}
