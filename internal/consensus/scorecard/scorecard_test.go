package scorecard

import (
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestEachBlockAndSlotCountsOnceThroughARestart(t *testing.T) {
	ours, theirs, path := bls.GenerateKey().PublicKey(), bls.GenerateKey().PublicKey(), filepath.Join(t.TempDir(), "card")
	committee, err := beacon.NewCommittee(beacon.Set{Members: []beacon.Member{{Key: ours, Stake: 1}, {Key: theirs, Stake: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	card := Open(path, beacon.ID{1}, []bls.PublicKey{ours})
	for _, seen := range []struct {
		slot   beacon.Slot
		signer bls.PublicKey
	}{{1, theirs}, {1, ours}, {1, ours}, {2, theirs}} {
		statement := beacon.Statement{Kind: beacon.Notarize, Slot: seen.slot}
		card.CountVotes(beacon.Vote{Statement: statement, Signers: committee.Pick([]bls.PublicKey{seen.signer})}, committee)
	}
	for range 2 {
		for i, proposer := range []bls.PublicKey{ours, theirs, ours} {
			card.CountBlock(&beacon.Header{Height: uint64(i + 1), Proposer: proposer}, func() *ledger.Block {
				return &ledger.Block{Body: ledger.Body{Transfers: []ledger.Transfer{{Fee: 2}, {Fee: 3}}}}
			})
		}
		if err := card.Save(path); err != nil {
			t.Fatal(err)
		}
		card = Open(path, beacon.ID{1}, []bls.PublicKey{ours})
	}
	if got := *card.Score(ours); got != (Score{Blocks: 2, Earned: 10, SlotsDue: 2, SlotsVoted: 1}) || card.Score(theirs) != nil {
		t.Errorf("%+v", got)
	}
	if got := *Open(path, beacon.ID{2}, []bls.PublicKey{ours}).Score(ours); got != (Score{}) {
		t.Errorf("another beacon chain starts from %+v", got)
	}
}

func TestAScoreOutlastsARunWithoutItsKey(t *testing.T) {
	keys, path := []bls.PublicKey{bls.GenerateKey().PublicKey(), bls.GenerateKey().PublicKey()}, filepath.Join(t.TempDir(), "card")
	var height uint64
	for _, readable := range [][]bls.PublicKey{keys, keys[:1]} {
		card := Open(path, beacon.ID{1}, readable)
		for _, key := range keys {
			height++
			card.CountBlock(&beacon.Header{Height: height, Proposer: key}, func() *ledger.Block { return nil })
		}
		if err := card.Save(path); err != nil || (card.Score(keys[1]) != nil) != (len(readable) == 2) {
			t.Fatal(err, card.Score(keys[1]))
		}
	}
	card := Open(path, beacon.ID{1}, keys)
	if always, missed := card.Score(keys[0]).Blocks, card.Score(keys[1]).Blocks; always != 2 || missed != 1 {
		t.Errorf("%d blocks, and %d for the key that missed a run", always, missed)
	}
}
