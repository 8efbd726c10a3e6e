package mempool

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestTheMinimumFallsWithTheFirstBlockOfNewRulesAndThoseWaitingGainNoPlace(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	config := b.config
	config.MinFee, config.Version = 100, ledger.Version1
	b.open(config, vfs.NewMem())
	submit := func(payer byte, fee ledger.Amount) error {
		return b.submit(b.signed(payer, func(t *ledger.Transfer) { t.Fee = fee }))
	}
	if err := submit(1, 10); !errors.Is(err, ErrFeeTooLow) || submit(1, 100) != nil {
		t.Fatalf("under the first rules: %v", err)
	}
	for _, version := range []ledger.Version{ledger.NewestVersion, ledger.Version1} { // The second stands for a reorg.
		b.HeadMoved(nil, []blocktree.Contents{{Block: &ledger.Block{Header: ledger.Header{Version: version}}}})
	}
	if err := errors.Join(submit(2, 10), submit(3, 20)); err != nil ||
		!errors.Is(submit(4, 9), ErrFeeTooLow) || b.SuggestedFee() != 10 {
		t.Fatalf("under the second: %v, and %s is suggested", err, b.SuggestedFee())
	}
	// Nothing showed that the first payer's balance backs its fee, so it stays with those who pay the least.
	var got []ledger.Amount
	var waiting []ledger.Transfer
	for it := range b.copies(b.firstInTurn(3)) {
		transfer := it.transfer
		got, waiting = append(got, transfer.Fee), append(waiting, transfer)
	}
	if !slices.Equal(got, []ledger.Amount{20, 100, 10}) {
		t.Errorf("the order is %+v", got)
	}
	if b.HeadMoved(nil, b.block(waiting...)); b.waiting.lines != [buckets]list{} {
		t.Error("a line is not empty after all its transfers were included")
	}

	config.Version = ledger.Version2
	if b.open(config, vfs.NewMem()); b.MinFee() != 10 {
		t.Errorf("after a restart the minimum is %s", b.MinFee())
	}
}
