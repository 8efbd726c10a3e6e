package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// MemoBytesMax leaves room for a deposit: a BLS key and its proof of possession.
	MemoBytesMax = 160
	// LifetimeMaxMs is the longest that a transfer lives, and so the span of the replay guard.
	LifetimeMaxMs = 60 * 60 * 1000
)

// With [ErrBadAddress] and [ErrBadAmount], these are the ways in which bytes can never apply.
var (
	ErrMalformed    = errors.New("malformed transfer")
	ErrBadSignature = errors.New("bad signature")
)

// Transfer is a signed order to move money. It has no sequence number: the expiry bounds how long
// a chain must remember it, and the reference tells two equal payments apart.
//
// A plain one pays an amount to a payee. From version 3 it may carry a [Bundle] of steps instead.
type Transfer struct {
	Payer       Address    `json:"payer"`
	Payee       Address    `json:"payee"`
	Amount      Amount     `json:"amount"`
	Fee         Amount     `json:"fee"`
	ExpiresAtMs uint64     `json:"expires_at_ms"`
	Reference   Reference  `json:"reference"`
	Signature   Signature  `json:"signature"`
	Memo        wire.Bytes `json:"memo,omitempty" ssz-max:"160"`
	// Bundle is nil in a plain transfer. Copies of a transfer share it, so it is never changed once it is signed.
	Bundle *Bundle `json:"bundle,omitempty" ssz-type:"-"`
}

// ID names the transfer on one chain. It leaves out the signature, so signing again makes no new payment.
func (t *Transfer) ID(chainID wire.Hash) wire.Hash {
	if t.Bundle != nil {
		return wire.Sum("larchmont/bundle/v1", chainID[:], t.Terms()[1:])
	}
	var numbers [24]byte
	binary.LittleEndian.PutUint64(numbers[0:], uint64(t.Amount))
	binary.LittleEndian.PutUint64(numbers[8:], uint64(t.Fee))
	binary.LittleEndian.PutUint64(numbers[16:], t.ExpiresAtMs)
	return wire.Sum("larchmont/transfer/v1", chainID[:], t.Payer[:], t.Payee[:], numbers[:], t.Reference[:], t.Memo)
}

// Sign makes key's account the payer, signs, and returns the id.
func (t *Transfer) Sign(chainID wire.Hash, key ed25519.PrivateKey) wire.Hash {
	t.Payer = AddressOf(key)
	if t.Bundle != nil {
		id, _ := t.Cosign(chainID, key) // The payer is always a signer.
		return id
	}
	id := t.ID(chainID)
	t.Signature = sign(key, id[:])
	return id
}

// Check applies the rules that need no state, clock or signature.
func (t *Transfer) Check() error {
	if len(t.Memo) > MemoBytesMax {
		return fmt.Errorf("%w: the memo has %d bytes, and at most %d fit", ErrMalformed, len(t.Memo), MemoBytesMax)
	}
	if t.Payer.Reserved() {
		return fmt.Errorf("%w: the staking and burn accounts cannot pay", ErrBadAddress)
	}
	if t.Bundle != nil {
		return t.checkBundle()
	}
	if t.Amount == 0 {
		return fmt.Errorf("%w: the amount must be at least 1", ErrBadAmount)
	}
	if _, ok := t.Amount.Add(t.Fee); !ok {
		return fmt.Errorf("%w: amount plus fee must be below 2^64", ErrBadAmount)
	}
	if t.Payee == StakingAccount && (t.Amount < DepositMin || len(t.Memo) != DepositMemoBytes) {
		return fmt.Errorf("%w: the staking account takes only deposits of %d or more, with a validator's key and "+
			"proof as the memo; use `larchmont validator deposit`", ErrBadAmount, DepositMin)
	}
	return nil
}

// LiveAt reports whether a block of that time may include the transfer.
func (t *Transfer) LiveAt(timeMs uint64) bool {
	return timeMs <= t.ExpiresAtMs && t.ExpiresAtMs-timeMs <= LifetimeMaxMs
}

// Reference is chosen by the payer.
type Reference [16]byte

// MarshalText writes hex.
func (r Reference) MarshalText() ([]byte, error) { return wire.EncodeHex(r[:]) }

// UnmarshalText reads hex.
func (r *Reference) UnmarshalText(text []byte) error { return wire.DecodeHex(r[:], text) }

// Outcome is what a block did with a transfer.
type Outcome uint8

const (
	// Applied means that the amount and the fee moved.
	Applied Outcome = iota
	// Declined means that only the fee was paid: the payer could not cover the amount, it was a
	// deposit and the queue had no place for it, or some step of a bundle could not be taken.
	Declined
)

func (o Outcome) String() string {
	if o == Applied {
		return "applied"
	}
	return "declined"
}

// MarshalText writes "applied" or "declined".
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads "applied" or "declined".
func (o *Outcome) UnmarshalText(text []byte) error {
	for _, known := range []Outcome{Applied, Declined} {
		if string(text) == known.String() {
			*o = known
			return nil
		}
	}
	return fmt.Errorf("unknown outcome %.24q", text)
}
