package client

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// signaturesOf returns those that a bundle has so far. Earlier releases left zeros for one that was still to come.
func signaturesOf(t *ledger.Transfer) map[ledger.Address]ledger.Signature {
	given := map[ledger.Address]ledger.Signature{}
	for i, signer := range t.Signers() {
		if all := t.Bundle.Signatures; i < len(all) && all[i] != ledger.Absent && all[i] != (ledger.Signature{}) {
			given[signer] = all[i]
		}
	}
	return given
}

// Awaited lists those whose signatures would bring a bundle nearer to having enough. It is empty once the bundle can be sent.
func Awaited(t *ledger.Transfer) []ledger.Address {
	if t.Bundle == nil {
		return nil
	}
	given, needed := signaturesOf(t), []ledger.Address{t.Payer}
	signed := func(key ledger.Address) bool { return given[key] != ledger.Signature{} }
	for _, step := range t.Steps() {
		if alone := (ledger.Transfer{Payer: t.Payer, Bundle: &ledger.Bundle{Steps: []ledger.Step{step}}}); !alone.HasQuorum(signed) {
			needed = append(needed, alone.Signers()...)
		}
	}
	return slices.DeleteFunc(t.Signers(), func(key ledger.Address) bool { return signed(key) || !slices.Contains(needed, key) })
}

// CheckSigned requires that someone has signed a transfer, and that each signature that it has so far is good on that chain.
func CheckSigned(chainID wire.Hash, t *ledger.Transfer) error {
	id, given := t.ID(chainID), map[ledger.Address]ledger.Signature{t.Payer: t.Signature}
	if t.Bundle != nil {
		given = signaturesOf(t)
	}
	good := len(given) > 0
	for signer, signature := range given {
		good = good && (&ledger.Transfer{Payer: signer, Signature: signature}).Verify(id)
	}
	if !good {
		return fmt.Errorf("%w: the transfer was altered, or signed for a chain other than %s", ledger.ErrBadSignature, chainID.Short())
	}
	return nil
}
