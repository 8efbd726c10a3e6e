package mempool

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// split is a node that takes clients' transfers, and one that makes every block.
type split struct {
	gateway, proposer *bench
	height            uint64
	fullFrom          int // The proposer says that a block of so many transfers is full.
}

func newSplit(t *testing.T, size int) *split {
	return &split{gateway: newBench(t, size, vfs.NewMem()), proposer: newBench(t, size, vfs.NewMem()), fullFrom: ledger.TransfersMax}
}

// nextBlock relays what the gateway has taken, and makes a block of all that can pay.
func (s *split) nextBlock() {
	for _, transfer := range s.gateway.TakeOutbox() {
		_ = s.proposer.submit(transfer)
	}
	var transfers []ledger.Transfer
	for _, transfer := range s.proposer.candidates() {
		if transfer.Fee <= s.proposer.TipBalance(transfer.Payer) {
			transfers = append(transfers, transfer)
		}
	}
	s.height++
	for _, b := range []*bench{s.gateway, s.proposer} {
		b.nowMs += 2000
		block := b.block(transfers...)
		if block[0].Block.Header.Height = s.height; len(transfers) < s.fullFrom {
			block[0].Block.Header.Signal = wire.Hash{}
		}
		b.HeadMoved(nil, block)
		b.tick()
	}
}

// bidForFree leaves the proposer a fee that each payer can no longer pay, so that it refuses their bids.
func (s *split) bidForFree(payers, each int, fee ledger.Amount) {
	for range payers {
		dead := s.gateway.bidding(1, 1_000_000)
		copy(dead.Payer[1:], dead.Reference[:])
		s.proposer.mustSubmit(dead)
		s.proposer.balances[dead.Payer], s.gateway.balances[dead.Payer] = 999_990, 999_990
		for range each {
			bid := s.gateway.bidding(1, fee)
			bid.Payer = dead.Payer
			// Once the log takes no more of them, they come by way of a peer.
			if g := s.gateway; g.submit(bid) != nil && g.admit(&item{id: g.id(bid), transfer: bid}) != nil {
				g.t.Fatal("a bid was refused")
			}
		}
	}
}

func TestTransfersThatRoomyBlocksPassOverKeepNobodyOut(t *testing.T) {
	const size = 2 * strainedBacklogMin
	for name, attack := range map[string]func(*split){
		"control":                    func(*split) {},
		"one step above the minimum": func(s *split) { s.bidForFree(1, size, 2) },
		"many payers at the minimum": func(s *split) { s.bidForFree(size/8, 8, 1) },
		"a backlog on a slow node":   func(s *split) { s.bidForFree(1, size-100, 1); s.gateway.Strain() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, size)
			attack(s)
			for range soonBlocks {
				s.nextBlock()
			}
			if taken := s.gateway.fill(2, 50); len(taken) != 50 {
				t.Errorf("blocks are empty, and %d of a client's 50 transfers are taken", len(taken))
			}
			if err := s.gateway.AddRemote([]ledger.Transfer{s.gateway.signed(3, nil)})[0]; err != nil {
				t.Errorf("blocks are empty, and a peer is refused: %v", err)
			}
		})
	}
}

// Clients pay what is suggested. If their own fees then bore out a higher suggestion, it would rise without end.
func TestClientsWhoFollowTheSuggestedFeeDoNotDriveItUp(t *testing.T) {
	for name, bids := range map[string]int{"control": 0, "attack": 2 * soonTransfersMin} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, 200_000)
			s.bidForFree(1, bids, 200)
			for range 40 {
				for range pricedTransfersMin {
					s.gateway.mustSubmit(s.gateway.bidding(2, s.gateway.SuggestedFee()))
				}
				s.nextBlock()
			}
			if fee := s.gateway.SuggestedFee(); fee > 2 {
				t.Errorf("every block had room, and the suggested fee is %d", fee)
			}
		})
	}
}

func TestARealBacklogIsNotStranded(t *testing.T) {
	const size = 8 * pricedTransfersMin
	for name, c := range map[string]struct {
		blockSizes  [soonBlocks]int
		unfinalized uint64
		silenceMs   uint64
		refusal     error
	}{
		"control":                    {},
		"short blocks":               {blockSizes: [...]int{512, 512, 512, 512}, refusal: ErrFull},
		"three proposers make none":  {blockSizes: [...]int{0, 0, 512, 0}, refusal: ErrFull},
		"tiny blocks, none is final": {blockSizes: [...]int{64, 64, 64, 64}, unfinalized: soonBlocks, refusal: ErrFull},
		"an outage":                  {silenceMs: 2 * uint64(stallAfter.Milliseconds()), refusal: ErrFull},
	} {
		b := newBench(t, size, vfs.NewMem())
		b.config.Unfinalized = func() uint64 { return c.unfinalized }
		b.fillWithBids(size, 1)
		for height, count := range c.blockSizes {
			block := b.block(b.candidates()[:count]...)
			block[0].Block.Header.Height = uint64(height)
			b.HeadMoved(nil, block)
			b.fillWithBids(count, 1)
		}
		b.nowMs += c.silenceMs
		b.tick()
		if err := b.submit(b.unsigned(2)); !errors.Is(err, c.refusal) {
			t.Errorf("%s: a newcomer at the same fee gets %v, want %v", name, err, c.refusal)
		}
	}
}

func TestANewcomerInAStrandedTransfersPlaceKeepsIt(t *testing.T) {
	s := newSplit(t, 4)
	s.bidForFree(4, 1, 1)
	for range soonBlocks {
		s.nextBlock()
	}
	taken := s.gateway.fill(2, 6)
	if s.gateway.wantHeld(taken...); len(taken) != 4 {
		t.Errorf("%d were taken into four places", len(taken))
	}
}

// Each new flood takes the places of the last, just as those have become stranded.
func TestBidsThatAreRenewedCannotKeepTheSuggestedFeeOutOrMakeItHigh(t *testing.T) {
	const size, floods = 2 * soonTransfersMin, 5
	s := newSplit(t, size)
	for range floods {
		s.bidForFree(1, size, 2)
		s.gateway.tick()
		for range soonBlocks {
			fee := s.gateway.SuggestedFee()
			if err := s.gateway.submit(s.gateway.bidding(3, fee)); err != nil || fee > 4 {
				t.Fatalf("the suggested fee is %d, and gets %v", fee, err)
			}
			s.nextBlock()
			if paid := s.proposer.blockSizes[s.height%soonBlocks]; paid != 1 {
				t.Fatalf("a block holds %d transfers, where only the one at the suggested fee can be paid", paid)
			}
		}
	}
}

// Each new flood takes the places of the last, just as those have become stranded. The first cannot be told from a burst.
func TestBidsThatAreRenewedCannotKeepTheLeastFeeOutOfEmptyBlocks(t *testing.T) {
	const size, floods = 2 * soonTransfersMin, 5
	for name, c := range map[string]struct {
		places, laterEvery int // In blocks.
		flood              func(*split)
	}{
		"every four blocks": {size, soonBlocks, func(s *split) { s.bidForFree(1, size, 2) }},
		"for every block":   {size, 1, func(s *split) { s.bidForFree(4, size/4, 2) }},
		"by peers of a slow node": {200_000, soonBlocks, func(s *split) {
			s.bidForFree(1, 2*strainedBacklogMin, 2)
			s.gateway.Strain()
			s.gateway.updateThrottle()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, c.places)
			for block := range floods * soonBlocks {
				if block == 0 || block >= soonBlocks && block%c.laterEvery == 0 {
					c.flood(s)
				}
				taken := s.gateway.fill(2, 1)
				s.nextBlock()
				if paid := s.proposer.blockSizes[s.height%soonBlocks]; paid != len(taken) || block >= soonBlocks && paid != 1 {
					t.Fatalf("%d at the least fee got in before block %d, which holds %d", len(taken), block, paid)
				}
			}
		})
	}
}

func TestInACloggedPoolANewcomerOutlastsAllThatWereThere(t *testing.T) {
	const size = 64
	s := newSplit(t, size)
	s.bidForFree(1, size, 2)
	for range soonBlocks {
		s.nextBlock()
	}
	s.bidForFree(1, size, 2)
	own := s.gateway.unsigned(2)
	s.gateway.mustSubmit(own)
	s.bidForFree(3, (size-1)/3, 200)
	if _, held := s.gateway.Get(s.gateway.id(own)); !held {
		t.Error("higher bids displaced it, though blocks take none of them")
	}
}

func TestARealBacklogEndsAClog(t *testing.T) {
	const size = 8 * pricedTransfersMin
	for name, c := range map[string]struct {
		then    func(*bench)
		refusal error
	}{
		"control":       {func(*bench) {}, nil},
		"a full block":  {func(b *bench) { b.HeadMoved(nil, b.block(slices.Repeat(b.candidates()[:1], pricedTransfersSure)...)) }, ErrFull},
		"finality lags": {func(b *bench) { b.config.Unfinalized = func() uint64 { return soonBlocks }; b.tick() }, ErrFull},
		"an outage":     {func(b *bench) { b.nowMs += 2 * uint64(stallAfter.Milliseconds()); b.tick() }, ErrFull},
	} {
		s := newSplit(t, size)
		s.bidForFree(1, size, 2)
		for range soonBlocks {
			s.nextBlock()
		}
		b := s.gateway
		b.fillWithBids(size, 2)
		c.then(b)
		b.fillWithBids(size-b.Len(), 2)
		if err := b.submit(b.unsigned(2)); !errors.Is(err, c.refusal) {
			t.Errorf("%s: a lower fee gets %v, want %v", name, err, c.refusal)
		}
	}
}

// The flood leaves one place free, which is the first that the rotation comes to.
func TestInACloggedPoolAFewCheapTransfersCannotDisplaceANewcomer(t *testing.T) {
	const size = 64
	for name, free := range map[string]int{"control": 0, "a free place": 1} {
		s := newSplit(t, size)
		s.bidForFree(1, size, 2)
		for range soonBlocks {
			s.nextBlock()
		}
		s.bidForFree(4, size/4, 2)
		b := s.gateway
		if free > 0 {
			b.waiting.remove(1)
		}
		own := b.bidding(2, 200)
		b.mustSubmit(own)
		s.bidForFree(size/2-1, 1, 1)
		if _, held := b.Get(b.id(own)); !held {
			t.Errorf("%s: a few transfers at the least fee displaced one at 200", name)
		}
	}
}

// refusals plays a flood that no proposer takes, beside so many paid transfers in one block of every few. The gateway has
// not seen those. It counts the blocks before which the least fee was turned away.
func (s *split) refusals(blocks, paid, every int) (count int) {
	s.bidForFree(1, s.gateway.config.TransfersMax, 2)
	for block := range blocks {
		for i := 0; i < paid && block%every == 0; i++ {
			s.proposer.mustSubmit(s.gateway.bidding(3, 2))
		}
		count += 1 - len(s.gateway.fill(2, 1))
		s.nextBlock()
	}
	if err := s.gateway.submit(s.gateway.bidding(4, s.gateway.SuggestedFee())); err != nil {
		s.gateway.t.Errorf("even the suggested fee is refused: %v", err)
	}
	return count
}

func TestAFewPaidTransfersDoNotKeepTheLeastFeeOutOfNearlyEmptyBlocks(t *testing.T) {
	const size, blocks = 2 * soonTransfersMin, 5 * soonBlocks
	for _, c := range []struct{ paid, every int }{{pricedTransfersMin - 1, soonBlocks}, {pricedTransfersMin, soonBlocks}, {pricedTransfersMin, 1}} {
		if count := newSplit(t, size).refusals(blocks, c.paid, c.every); count > soonBlocks {
			t.Errorf("with %d paid in one block of %d, the least fee was turned away before %d of %d", c.paid, c.every, count, blocks)
		}
	}
}

// The payer is a proposer too, and says that its blocks were full.
func TestOneFullBlockInFourDoesNotKeepTheLeastFeeOutOfTheOthers(t *testing.T) {
	const size, blocks = 2 * soonTransfersMin, 10 * soonBlocks
	s := newSplit(t, size)
	s.fullFrom = pricedTransfersMin
	if count := s.refusals(blocks, pricedTransfersMin, soonBlocks); count > 2*soonBlocks+blocks/soonBlocks {
		t.Errorf("the least fee was turned away before %d of %d blocks", count, blocks)
	}
}

func TestACrowdThatEveryBlockHadRoomForRaisesNoSuggestion(t *testing.T) {
	for name, c := range map[string]struct {
		full        bool
		unfinalized uint64
		want        ledger.Amount
	}{
		"only this node has it":      {want: 1},
		"blocks are full":            {full: true, want: 2},
		"tiny blocks, none is final": {unfinalized: soonBlocks, want: 2},
	} {
		b := newBench(t, 200_000, vfs.NewMem())
		b.config.Unfinalized = func() uint64 { return c.unfinalized }
		crowd := b.fill(1, 4*soonTransfersMin)
		for height := range soonBlocks {
			block := b.block(crowd[height*64:][:64]...)
			if block[0].Block.Header.Height = uint64(height + 1); !c.full {
				block[0].Block.Header.Signal = wire.Hash{}
			}
			b.HeadMoved(nil, block)
			b.tick()
		}
		if fee := b.SuggestedFee(); fee != c.want {
			t.Errorf("%s: the suggested fee is %d, want %d", name, fee, c.want)
		}
	}
}
