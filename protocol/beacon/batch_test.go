package beacon

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestCheckingProposalsTogetherChangesNoAnswer(t *testing.T) {
	plain := NewChecker(ID{1})
	var blocks []*Block
	for slot := range Slot(4) {
		key := bls.KeyFromSeed([32]byte{byte(slot)})
		block := &Block{Header: Header{Slot: slot, Proposer: key.PublicKey()}}
		root := block.Header.Root(plain.BeaconID)
		block.Signature = key.Sign(root[:])
		blocks = append(blocks, block)
	}
	forged := *blocks[3]
	forged.Signature = blocks[2].Signature
	if plain.ForProposals(blocks).Scheme == plain.Scheme {
		t.Error("good signatures were not remembered")
	}
	for _, together := range [][]*Block{blocks, {blocks[0], &forged}} {
		checker := plain.ForProposals(together)
		for _, block := range append(blocks, &forged) {
			signed := block.SignedHeader()
			if err := checker.Header(&signed); (err == nil) != (block != &forged) {
				t.Errorf("slot %d: %v", block.Header.Slot, err)
			}
		}
	}
}
