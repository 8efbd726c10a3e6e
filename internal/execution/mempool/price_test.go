package mempool

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The payer has left the proposer a transfer whose fee it can no longer pay. So the proposer refuses all its
// others, and its bids at any other node are backed by its balance and yet never paid.
func TestBidsThatNoProposerHoldsKeepNobodyOutAndSetNoPrice(t *testing.T) {
	const size, bid = 2*soonTransfersMin + 1, 200
	for name, attacked := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			proposer, gateway := newBench(t, size, vfs.NewMem()), newBench(t, size, vfs.NewMem())
			nextBlock := func(transfers ...ledger.Transfer) {
				for _, b := range []*bench{proposer, gateway} {
					b.nowMs += spreadAfterMs
					b.HeadMoved(nil, b.block(transfers...))
					b.tick()
				}
			}
			payer := ledger.AddressOf(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)))
			drain, dead := proposer.bidding(1, 2), proposer.bidding(1, 999_998)
			drain.Payer, dead.Payer = payer, payer
			proposer.mustSubmit(drain, dead)
			proposer.balances[payer], gateway.balances[payer] = 999_993, 999_993
			nextBlock(drain)

			for i := 0; attacked && i < size; i++ {
				transfer := gateway.bidding(1, bid)
				transfer.Payer = payer
				gateway.mustSubmit(transfer)
			}
			proposer.AddRemote(gateway.TakeOutbox())
			for range 2 * soonBlocks {
				nextBlock()
			}
			if proposer.Len() != 1 {
				t.Fatalf("the proposer holds %d transfers, so the bids would be paid", proposer.Len())
			}

			if fee := gateway.SuggestedFee(); fee > 2 {
				t.Errorf("blocks are empty, and the suggested fee is %d", fee)
			}
			own, relayed := gateway.signed(2, nil), gateway.signed(3, nil)
			if err := gateway.submit(own); err != nil || gateway.Outbid(0, &relayed) {
				t.Errorf("blocks are empty, and a client is refused: %v", err)
			}
			if err := gateway.AddRemote([]ledger.Transfer{relayed})[0]; err != nil {
				t.Errorf("blocks are empty, and a peer is refused: %v", err)
			}
		})
	}
}

// fillWithBids gives each bid a payer of its own, so that no lane is longer than a newcomer's.
func (b *bench) fillWithBids(count int, fee ledger.Amount) {
	for range count {
		transfer := b.bidding(0, fee)
		copy(transfer.Payer[1:], transfer.Reference[:])
		b.mustSubmit(transfer)
	}
}

func TestWhateverBidsArePassedOverTheSuggestedFeeIsLowAndGetsIn(t *testing.T) {
	const size = 8
	for low := ledger.Amount(1); low <= 5; low++ {
		for _, high := range []ledger.Amount{3, 4, 5, 200} {
			for lows := range size + 1 {
				b := newBench(t, size, vfs.NewMem())
				b.fillWithBids(lows, low)
				b.fillWithBids(size-lows, high)
				b.HeadMoved(nil, b.block())
				b.tick()
				fee := b.SuggestedFee()
				if err := errors.Join(b.submit(b.bidding(1, fee)), b.submit(b.bidding(2, fee))); err != nil || fee > 4 {
					t.Errorf("%d bids of %d, and the rest of %d: suggests %d, which gets %v", lows, low, high, fee, err)
				}
			}
		}
	}
}

func TestBidsThatBlocksBearOutKeepTheirPlacesAndSetThePrice(t *testing.T) {
	b := newBench(t, 2*soonTransfersMin, vfs.NewMem())
	height := uint64(0)
	want := func(when string, transfers []ledger.Transfer, fee ledger.Amount, refusal error) {
		block := b.block(transfers...)
		block[0].Block.Header.Height, height = height, height+1
		b.HeadMoved(nil, block)
		b.fillWithBids(b.config.TransfersMax-b.Len(), 20)
		if b.tick(); b.SuggestedFee() != fee {
			t.Errorf("%s, the suggestion is %d, want %d", when, b.SuggestedFee(), fee)
		}
		if err := b.submit(b.unsigned(1)); !errors.Is(err, refusal) {
			t.Errorf("%s, the least fee gets %v, want %v", when, err, refusal)
		}
	}
	b.fillWithBids(pricedTransfersMin, 20)
	for range leftOutBlocks {
		b.HeadMoved(nil, b.block())
	}
	want("after a block of bids", b.candidates(), 40, ErrFull)
	for range soonBlocks - 1 {
		want("after a few empty blocks", nil, 40, ErrFull)
	}
	want("after a block that had room for the least fee", append(b.candidates()[:pricedTransfersMin], b.unsigned(2)), 2, nil)

	b.nowMs += 2 * uint64(stallAfter.Milliseconds())
	if b.tick(); b.SuggestedFee() != 22 {
		t.Errorf("in an outage, the suggestion is %d", b.SuggestedFee())
	}
}

func TestTheBlockThatEndsAStallLowersTheSuggestedFeeAtOnce(t *testing.T) {
	b := newBench(t, 8*soonTransfersMin, vfs.NewMem())
	b.fillWithBids(2*soonTransfersMin, 200)
	if b.tick(); b.SuggestedFee() <= 200 {
		t.Fatalf("no blocks come, and the suggested fee is only %d", b.SuggestedFee())
	}
	if b.HeadMoved(nil, b.block()); b.SuggestedFee() != 2 {
		t.Errorf("the first block was empty, and the suggested fee is %d", b.SuggestedFee())
	}
}
