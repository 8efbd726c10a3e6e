package mempool

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (b *bench) bidding(payer byte, fee ledger.Amount) ledger.Transfer {
	t := b.unsigned(payer)
	t.Fee = fee
	return t
}

func (b *bench) mustSubmit(transfers ...ledger.Transfer) {
	b.t.Helper()
	for _, t := range transfers {
		if err := b.submit(t); err != nil {
			b.t.Fatal(err)
		}
	}
}

// wantLine checks the payers of the first candidates.
func (b *bench) wantLine(when string, want ...byte) {
	b.t.Helper()
	var got []byte
	for _, t := range b.candidates()[:len(want)] {
		got = append(got, t.Payer[0])
	}
	if !slices.Equal(got, want) {
		b.t.Errorf("%s, the line is %v, want %v", when, got, want)
	}
}

func TestEveryFeeIsInOneNarrowBucket(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		fee := ledger.Amount(rapid.Uint64().Draw(r, "fee"))
		b := bucketOf(fee)
		if b.leastFee() > fee || fee-b.leastFee() > fee/8 || b+1 < buckets && (b+1).leastFee() <= fee {
			r.Fatalf("%d is in the bucket that begins at %d", fee, b.leastFee())
		}
	})
	if bucketOf(math.MaxUint64) != buckets-1 {
		t.Errorf("the last bucket is %d", bucketOf(math.MaxUint64))
	}
}

func TestAHigherFeeGoesFirstAndEqualFeesTakeTurns(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	b.fill(1, 3)
	b.fill(2, 2)
	b.mustSubmit(b.bidding(3, 2), b.bidding(3, 2), b.bidding(4, 2), b.bidding(2, 3))
	b.wantLine("at first", 2, 3, 4, 3, 1, 2, 1, 2, 1)
	b.HeadMoved(nil, b.block(b.candidates()[:2]...))
	b.wantLine("after a block of two", 4, 3, 1, 2)
	b.flush()
	b.open(b.config, b.config.FS)
	b.tick()
	b.wantLine("after a restart that finds the same block undone", 2, 3, 4, 3)
}

func TestATransferGoesFirstOnlyOnceItHasSpreadOrIfItIsOneOfAFewThatPayMore(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	b.fill(1, 2)
	b.nowMs += spreadAfterMs
	b.mustSubmit(b.unsigned(2), b.bidding(3, 2))
	b.nowMs += spreadAfterMs - 100
	b.wantLine("while the others are new", 3, 1, 1, 2)
	b.nowMs += 100
	b.wantLine("a second after they came", 3, 1, 2, 1)

	b = newBench(t, 1000, vfs.NewMem())
	old := b.fill(1, 1)[0]
	b.nowMs += spreadAfterMs
	for range 2 * hastyMax {
		b.mustSubmit(b.bidding(2, 2))
	}
	if got := b.candidates()[hastyMax]; b.id(got) != b.id(old) {
		t.Error("more than a few new transfers went first by their fee")
	}
}

func TestAFeeThatWillNotBePaidBuysNothing(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	b.fill(1, 1)
	b.balances[ledger.Address{2}] = 1000
	drain := b.bidding(2, 10)
	drain.Amount = 990
	b.mustSubmit(drain, b.bidding(2, 10), b.bidding(2, 10))
	b.wantLine("behind a transfer that empties the account", 2, 1, 2, 2)

	b = newBench(t, 100, vfs.NewMem())
	b.fill(1, 1)
	b.balances[ledger.Address{2}] = 1000
	b.mustSubmit(b.bidding(2, 10), b.bidding(2, 10))
	b.balances[ledger.Address{2}] = 0
	b.HeadMoved(nil, b.block(drain))
	b.wantLine("once another node's block has emptied the account", 1, 2, 2)
	b.tick()
	b.wantLine("after an audit", 1, 2, 2)
	b.balances[ledger.Address{2}] = 30
	b.tick()
	b.wantLine("when the money is back", 2, 2, 1)
}

func TestTheSuggestedFeeGetsPastAFloodAndFallsWhenItEnds(t *testing.T) {
	const size = 2 * soonTransfersMin
	b := newBench(t, size, vfs.NewMem())
	flood := func(count int) {
		for i := range count {
			b.mustSubmit(b.bidding(byte(i%100), 20))
		}
	}
	wantSuggested := func(when string, want ledger.Amount) {
		if b.tick(); b.SuggestedFee() != want {
			t.Errorf("%s, the suggestion is %d, want %d", when, b.SuggestedFee(), want)
		}
	}
	flood(soonTransfersMin)
	wantSuggested("while all fit in the next blocks", 1)
	flood(1)
	wantSuggested("in a flood", 22)
	b.mustSubmit(b.bidding(200, b.SuggestedFee()))
	b.wantLine("in a flood", 200)

	flood(size - b.Len())
	wantSuggested("in a full pool", 40)
	if err := b.submit(b.bidding(201, 19)); !errors.Is(err, ErrFull) {
		t.Errorf("a lower fee took a place: %v", err)
	}
	b.mustSubmit(b.bidding(201, b.SuggestedFee()))
	b.wantLine("in a full pool", 201, 200)
	b.HeadMoved(nil, b.block(b.candidates()[:size/2]...))
	wantSuggested("afterwards", 1)
}

func TestAFullPoolRefusesBeforeItChecksASignatureOrReadsABalance(t *testing.T) {
	b := newBench(t, 4, vfs.NewMem())
	for range 4 {
		long := b.unsigned(1)
		long.Memo = []byte{1}
		_ = b.submit(long)
	}
	if b.Len() != 2 {
		t.Errorf("%d transfers with memos fit in four places", b.Len())
	}
	held, reads := b.candidates()[0], b.reads.Load()
	forged, dearer := b.unsigned(1), b.signed(1, func(t *ledger.Transfer) { t.Fee = 2 })
	if !b.Outbid(0, &forged) || b.Outbid(0, &held) || b.Outbid(0, &dearer) {
		t.Error("only the new transfer that pays no more is outbid")
	}
	if errs := b.AddRemote([]ledger.Transfer{forged, held}); !errors.Is(errs[0], ErrOutbid) ||
		!errors.Is(errs[1], ErrKnown) || b.reads.Load() != reads {
		t.Errorf("from a peer: %v, after %d reads", errs, b.reads.Load()-reads)
	}
}

func TestAnHonestBacklogIsOnlySampledAndADrainedOneGivesWay(t *testing.T) {
	b := newBench(t, 250, vfs.NewMem())
	for payer := range byte(250) {
		b.fill(payer, 1)
	}
	reads := b.reads.Load()
	if b.tick(); b.reads.Load()-reads > auditsMin {
		t.Errorf("%d balances were read", b.reads.Load()-reads)
	}
	for payer := range byte(200) {
		b.balances[ledger.Address{payer}] = 0
	}
	if b.tick(); b.backlog() != 50 {
		t.Errorf("%d have their turns, of which 50 can pay", b.backlog())
	}
	if taken := b.fill(255, 250); len(taken) != 200 || b.backlog() != 250 {
		t.Errorf("a newcomer got %d of the 200 places, and %d can pay", len(taken), b.backlog())
	}
}

func TestABatchIsAnsweredAsItsTransfersWouldBeOneByOne(t *testing.T) {
	b := newBench(t, 2*lockedAtOnce, vfs.NewMem())
	held := b.fill(1, 2*lockedAtOnce)
	asked := slices.Concat(held, b.many(1, 1), b.many(2, 1), held[:1])
	asked[len(asked)-1].Signature[0]++
	var ids []wire.Hash
	var pointers []*ledger.Transfer
	for i := range asked {
		ids, pointers = append(ids, b.id(asked[i])), append(pointers, &asked[i])
	}
	verified, outbid := b.VerifiedAll(ids, asked), b.OutbidAll(0, pointers)
	for i := range asked {
		if verified[i] != (i < len(held)) || outbid[i] != (i == len(held)) {
			t.Errorf("transfer %d is verified: %t, and outbid: %t", i, verified[i], outbid[i])
		}
	}
	found, _ := b.search(new(uint64), ids[700:701])
	if len(found) != 1 || b.id(found[0]) != ids[700] {
		t.Errorf("%d match", len(found))
	}
}

func (p *Pool) Outbid(subnet uint64, t *ledger.Transfer) bool {
	return p.OutbidAll(subnet, []*ledger.Transfer{t})[0]
}

func TestALargeMachineListsAndFindsWhatASmallOneDoes(t *testing.T) {
	b := newBench(t, 8*lockedAtOnce, vfs.NewMem())
	b.fill(1, 5*lockedAtOnce)
	listed := func(scale int) (all, even []wire.Hash) {
		b.setScale(scale)
		for _, transfer := range b.Candidates(b.nowMs) {
			all = append(all, b.id(*transfer))
		}
		found, _ := b.search(new(uint64), slices.DeleteFunc(slices.Clone(all), func(id wire.Hash) bool { return id[0]%2 == 1 }))
		for _, transfer := range found {
			even = append(even, b.id(transfer))
		}
		return all, even
	}
	want, _ := listed(1)
	wantEven := slices.DeleteFunc(slices.Clone(want), func(id wire.Hash) bool { return id[0]%2 == 1 })
	for _, scale := range []int{1, 2, 8} {
		if all, even := listed(scale); len(all) != 5*lockedAtOnce || !slices.Equal(all, want) || !slices.Equal(even, wantEven) {
			t.Errorf("at scale %d it lists %d, and finds %d of %d", scale, len(all), len(even), len(wantEven))
		}
	}
}

func (p *Pool) setScale(scale int) { p.config.Scale = scale }
