package beacon

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func remembered(c Checker) int { return c.Scheme.(remembering).passed.Len() }

func signRoot(key *bls.SecretKey, root wire.Hash) bls.Signature { return key.Sign(root[:]) }

func TestCheckingProposalsTogetherChangesNoAnswer(t *testing.T) {
	var blocks []*Block
	for slot := range Slot(4) {
		key := bls.KeyFromSeed([32]byte{byte(slot)})
		block := &Block{Header: Header{Slot: slot, Proposer: key.PublicKey()}}
		block.Signature = signRoot(key, block.Header.Root(ID{1}))
		blocks = append(blocks, block)
	}
	forged := *blocks[3]
	forged.Signature = blocks[2].Signature
	for good, together := range map[int][]*Block{4: blocks, 0: {blocks[0], &forged}} {
		checker := NewRememberingChecker(ID{1})
		if checker.ExpectProposals(together); remembered(checker) != good {
			t.Errorf("%d signatures were remembered, want %d", remembered(checker), good)
		}
		for _, block := range append(blocks, &forged, &forged) {
			signed := block.SignedHeader()
			if err := checker.Header(&signed); (err == nil) != (block != &forged) {
				t.Errorf("slot %d: %v", block.Header.Slot, err)
			}
		}
	}
}

// gossiped returns a compact block. The signatures that are named are another key's.
func gossiped(forged string) *CompactBlock {
	proposer, other := bls.KeyFromSeed([32]byte{1}), bls.KeyFromSeed([32]byte{2})
	signer := func(name string) *bls.SecretKey {
		return map[bool]*bls.SecretKey{true: other, false: proposer}[name == forged]
	}
	compact := &CompactBlock{ShortIDs: make([]ledger.ShortID, 1)}
	block := &compact.Block
	block.Header.Proposer, block.Payloads = proposer.PublicKey(), make([]ledger.Block, 1)
	block.Body.Reveal = signRoot(signer("reveal"), RevealRoot(ID{1}, block.Header.Duty()))
	block.Header.Payload, block.Header.BodyHash = block.Payload().Header.Hash(), block.Body.Hash()
	block.Signature = signRoot(signer("header"), block.Header.Root(ID{1}))
	compact.Seal = signRoot(signer("seal"), compact.Root(ID{1}))
	return compact
}

func checkGossiped(checker Checker, compact *CompactBlock) map[string]error {
	signed := compact.Block.SignedHeader()
	return map[string]error{"header": checker.Header(&signed), "seal": checker.CompactBlock(compact), "reveal": checker.Reveal(&compact.Block)}
}

func TestCheckingAGossipedBlocksSignaturesTogetherChangesNoAnswer(t *testing.T) {
	for forged, good := range map[string]int{"": 3, "header": 0, "seal": 0, "reveal": 0} {
		checker, compact := NewRememberingChecker(ID{1}), gossiped(forged)
		if checker.ExpectGossip(compact); remembered(checker) != good {
			t.Errorf("with a false %q, %d signatures were remembered, want %d", forged, remembered(checker), good)
		}
		for name, err := range checkGossiped(checker, compact) {
			if (err != nil) != (name == forged) {
				t.Errorf("with a false %q, the check of the %s says: %v", forged, name, err)
			}
		}
	}
}

func TestARememberedAggregateIsGoodOnlyForItsOwnSetSignersAndMessage(t *testing.T) {
	a, b := bls.KeyFromSeed([32]byte{1}), bls.KeyFromSeed([32]byte{2})
	setOf := func(keys ...*bls.SecretKey) *Committee {
		var set Set
		for _, key := range keys {
			set.Members = append(set.Members, Member{Key: key.PublicKey(), Stake: 1})
		}
		committee, err := NewCommittee(set)
		if err != nil {
			t.Fatal(err)
		}
		return committee
	}
	scheme, set, root := NewRememberingChecker(ID{1}).Scheme, setOf(a, b), wire.Hash{1}
	signature := signRoot(a, root)
	if !scheme.SignedByAll(set, NewBitmap(2, 0), root, signature) {
		t.Fatal("a good signature was refused")
	}
	if scheme.SignedByAll(set, NewBitmap(2, 0, 1), root, signature) || scheme.SignedByAll(setOf(b, a), NewBitmap(2, 0), root, signature) ||
		scheme.SignedByAll(set, NewBitmap(2, 0), wire.Hash{2}, signature) || scheme.SignedByAll(set, NewBitmap(2, 0), root, signRoot(b, root)) {
		t.Error("it passed for other signers, another set, another message or another signature")
	}
}

// A node checks a compact block, and then the whole one.
func BenchmarkTheSignaturesOfAGossipedBlock(b *testing.B) {
	compact := gossiped("")
	signed := compact.Block.SignedHeader()
	for name, newChecker := range map[string]func(ID) Checker{"each": NewChecker, "together": NewRememberingChecker} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				checker := newChecker(ID{1})
				checker.ExpectGossip(compact)
				checkGossiped(checker, compact)
				_ = checker.Header(&signed)
			}
		})
	}
}
