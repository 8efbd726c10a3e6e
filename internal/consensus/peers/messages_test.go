package peers

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func encodeRun(blocks ...*beacon.Block) []byte {
	var answer blocksAnswer
	for _, block := range blocks {
		answer.Blocks = append(answer.Blocks, wire.MustMarshal(block))
	}
	return wire.MustMarshal(&answer)
}

func TestARunMustBeOneChain(t *testing.T) {
	blocks := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t)).GrowFinal(3).Blocks
	if run, err := decodeRun(encodeRun(blocks...)); err != nil || len(run.Blocks) != 3 {
		t.Fatalf("a chain was refused: %v", err)
	}
	for name, broken := range map[string][]*beacon.Block{"gap": {blocks[0], blocks[2]}, "reversed": {blocks[1], blocks[0]}, "repeated": {blocks[1], blocks[1]}} {
		if _, err := decodeRun(encodeRun(broken...)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAnAnswerHasRoomForTheLargestBlock(t *testing.T) {
	if _, err := wire.Marshal(&blocksAnswer{Blocks: [][]byte{make([]byte, beacon.BlockBytesMax)}}); err != nil {
		t.Fatal(err)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	chain := consensustest.NewNetwork(f, 0).NewChain(f, consensustest.NewStore(f)).GrowFinal(2)
	finalized := chain.Status().Finalized
	f.Add(encodeRun(chain.Blocks...))
	f.Add(wire.MustMarshal(&Status{Certificates: []beacon.Vote{finalized.Proof.Finalization}}))
	f.Add(wire.MustMarshal(&Offer{Proof: *finalized.Proof, Block: *chain.Tip(), Summary: finalized.State.Summary()}))
	f.Add(wire.MustMarshal(&erasAnswer{Proofs: []beacon.EraProof{{Closing: *finalized.Proof, Next: finalized.State.Current().Set}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if run, err := decodeRun(data); err == nil {
			for _, block := range run.Blocks {
				_ = block.CheckBody()
			}
		}
		for _, message := range []any{new(Status), new(hashRequest), new(rangeRequest), new(erasRequest), new(erasAnswer), new(checkpointRequest), new(Offer)} {
			if wire.Unmarshal(data, message) == nil && string(wire.MustMarshal(message)) != string(data) {
				t.Errorf("%T has two encodings", message)
			}
		}
	})
}

func TestACompactBlockMustHaveAShapeThatAProposerSends(t *testing.T) {
	few, many := []ledger.Block{{}}, []ledger.Block{{Body: ledger.Body{Transfers: make([]ledger.Transfer, compactblock.WholeMax+1)}}}
	tags, seal := make([]ledger.ShortID, compactblock.WholeMax+1), bls.Signature{1}
	for name, compact := range map[string]*beacon.CompactBlock{
		"a large block, whole": {Block: beacon.Block{Payloads: many}},
		"a seal without tags":  {Block: beacon.Block{Payloads: few}, Seal: seal},
		"tags without a seal":  {Block: beacon.Block{Payloads: few}, ShortIDs: tags},
		"both transfers and short ids": {
			Block:    beacon.Block{Payloads: []ledger.Block{{Body: ledger.Body{Transfers: make([]ledger.Transfer, 1)}}}},
			ShortIDs: tags, Seal: seal,
		},
		"tags of no payload": {ShortIDs: tags, Seal: seal},
	} {
		if _, err := decodeCompact(wire.MustMarshal(compact)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecodeCompactBlock(f *testing.F) {
	network := consensustest.NewNetwork(f, 0)
	block := network.NewChain(f, consensustest.NewStore(f)).GrowFinal(2).Tip()
	f.Add(wire.MustMarshal(&beacon.CompactBlock{Block: *block}))
	f.Add(wire.MustMarshal(&beacon.CompactBlock{Block: *block, ShortIDs: make([]ledger.ShortID, compactblock.WholeMax+1), Seal: bls.Signature{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if compact, err := decodeCompact(data); err == nil {
			_ = network.Core.Checker.CompactBlock(compact)
			if string(wire.MustMarshal(compact)) != string(data) {
				t.Error("a compact block has two encodings")
			}
		}
	})
}
