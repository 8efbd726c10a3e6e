package beacon

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestASignOfLifeHoldsForOneChainOneListAndOneAnswer(t *testing.T) {
	secret := bls.KeyFromSeed([32]byte{1})
	list := func(seed byte) *Committee {
		members := []Member{
			{Key: secret.PublicKey(), Stake: 1}, {Key: bls.KeyFromSeed([32]byte{2}).PublicKey(), Stake: 1},
		}
		committee, err := NewCommittee(Set{Seed: wire.Hash{seed}, Members: members})
		if err != nil {
			t.Fatal(err)
		}
		return committee
	}
	checker, sign := NewChecker(ID{1}), SignOfLife{Signers: NewBitmap(2, 0)}
	root := sign.Root(checker.BeaconID, list(1))
	sign.Signature = secret.Sign(root[:])
	if err := checker.SignOfLife(list(1), &sign); err != nil {
		t.Fatal(err)
	}
	ready, both, suspended := sign, sign, sign
	ready.Ready, both.Signers, suspended.Suspended = true, NewBitmap(2, 0, 1), true
	for name, err := range map[string]error{
		"on another chain":           NewChecker(ID{2}).SignOfLife(list(1), &sign),
		"for another seed":           checker.SignOfLife(list(2), &sign),
		"as readiness for new rules": checker.SignOfLife(list(1), &ready),
		"for one who did not sign":   checker.SignOfLife(list(1), &both),
		"as one of the suspended":    checker.SignOfLife(list(1), &suspended),
	} {
		if err == nil {
			t.Errorf("it passed %s", name)
		}
	}
}
