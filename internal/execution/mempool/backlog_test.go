package mempool

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// overloaded is a node whose blocks carry [overloadedCarries] a second, and whose clients have one transfer each.
type overloaded struct {
	*bench
	height uint64
	kind   ledger.Kind
}

const overloadedCarries = 1000

func newOverloaded(t *testing.T) *overloaded {
	return &overloaded{bench: newBench(t, 200_000, vfs.NewMem()), kind: ledger.KindStaked}
}

func (o *overloaded) payments(count int, fee ledger.Amount) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	for i := range transfers {
		transfers[i] = o.bidding(1, fee)
		copy(transfers[i].Payer[1:], transfers[i].Reference[:8])
	}
	return transfers
}

func (o *overloaded) nextBlock(transfersMax int) {
	waiting := o.candidates()
	block := o.block(waiting[:min(len(waiting), transfersMax)]...)
	o.height++
	header := &block[0].Block.Header
	if header.Height, header.Kind = o.height, o.kind; len(waiting) <= transfersMax {
		header.Signal = wire.Hash{}
	}
	for _, id := range block[0].IDs {
		o.chain[id] = true
	}
	o.HeadMoved(nil, block)
}

// calls are spread over a second. It returns those that are refused.
func (o *overloaded) calls(calls []ledger.Transfer) (refused []ledger.Transfer) {
	o.tick()
	for tenth := range 10 {
		for _, t := range calls[tenth*len(calls)/10 : (tenth+1)*len(calls)/10] {
			if o.submit(t) != nil {
				refused = append(refused, t)
			}
		}
		o.nowMs += 100
	}
	return refused
}

// second makes a block, and returns those of the calls that are then refused.
func (o *overloaded) second(calls []ledger.Transfer) (refused []ledger.Transfer) {
	o.nextBlock(overloadedCarries)
	return o.calls(calls)
}

// Blocks carry 1,000 a second, in lumps, and one payer offers far more. The node itself is not slow.
func TestInAnOverloadClientsTransfersAreTakenAtThePaceOfBlocks(t *testing.T) {
	const carried, offered, secondsApart = overloadedCarries, 5000, 3
	o := newOverloaded(t)
	for at := range 70 {
		if at%secondsApart == 0 {
			o.nextBlock(secondsApart * carried)
		}
		taken := offered - len(o.calls(o.many(1, offered)))
		if at >= 67 && (taken < carried/4 || taken > 2*carried || o.Len() > 15*carried) {
			t.Errorf("in second %d, %d were taken, and %d wait", at, taken, o.Len())
		}
	}
	if !o.Backlogged() || o.RetryAfter() == 0 {
		t.Errorf("it suggests a fee of %d, and to come back after %s", o.SuggestedFee(), o.RetryAfter())
	}
	o.mustSubmit(o.bidding(1, o.SuggestedFee()), o.unsigned(2))
	if err := o.admit(&item{id: wire.Hash{7}, transfer: o.unsigned(1)}); err != nil {
		t.Errorf("from a peer: %v", err)
	}
	o.fill(1, offered)
	unbacked := o.bidding(1, 50)
	unbacked.Amount = 1 << 40
	if err := o.submit(unbacked); !errors.Is(err, ErrFull) {
		t.Errorf("a fee that is not backed: %v", err)
	}

	for range 7 {
		o.nextBlock(ledger.TransfersMax)
		o.calls(nil)
	}
	if taken := len(o.fill(1, offered)); taken != offered || o.Throttled() {
		t.Errorf("after the overload, %d were taken", taken)
	}
}

func TestAfterAnOverloadNewPaymentsGoBeforeTheRefusedOnes(t *testing.T) {
	const ordinary = overloadedCarries / 10
	o := newOverloaded(t)
	o.Strain()
	if refused := o.second(o.payments(ordinary, 1)); len(refused) > 0 {
		t.Fatalf("%d are refused before the overload", len(refused))
	}
	var again []ledger.Transfer
	for range 6 {
		again = o.second(append(again, o.payments(4*overloadedCarries, 1)...))
	}
	firstNew, random := o.unsigned(1), rand.New(rand.NewPCG(1, 1))
	for range 5 {
		again = append(again, o.payments(ordinary, 1)...)
		random.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
		again = o.second(again)
	}
	if len(again) < overloadedCarries {
		t.Fatalf("only %d of the overload's payments are still being sent", len(again))
	}
	again = slices.DeleteFunc(again, func(t ledger.Transfer) bool { return slices.Compare(t.Reference[:], firstNew.Reference[:]) < 0 })
	if len(again) > ordinary {
		t.Errorf("5 s after the overload, %d of %d new payments are still refused", len(again), 5*ordinary)
	}
}

func TestAnOverloadAtTheSuggestedFeeIsThrottledToo(t *testing.T) {
	for name, fee := range map[string]func(*Pool) ledger.Amount{"least": (*Pool).MinFee, "suggested": (*Pool).SuggestedFee} {
		o := newOverloaded(t)
		o.Strain()
		for range 10 {
			o.second(o.payments(4*overloadedCarries, fee(o.Pool)))
		}
		if o.Len() > 10*overloadedCarries {
			t.Errorf("after 10 s at the %s fee, %d wait", name, o.Len())
		}
		o.mustSubmit(o.payments(overloadedCarries, 4*o.SuggestedFee())...)
	}
}

func TestMinedBlocksAndOutagesLeaveALongerBacklogAloneAndSoDoesALargerMachine(t *testing.T) {
	for scale := 1; scale <= 2; scale++ {
		o := newOverloaded(t)
		o.kind, o.config.Scale = ledger.KindWork, scale
		o.open(o.config, o.config.FS)
		const perSecond = 6000
		for len(o.second(o.many(1, perSecond))) == 0 {
		}
		if o.Len() < scale*backlogFree || o.Len() > scale*backlogFree+2*perSecond {
			t.Errorf("at scale %d it refuses with %d waiting", scale, o.Len())
		}
		o.nowMs += 4 * uint64(stallAfter.Milliseconds())
		if taken := len(o.fill(1, perSecond)); taken != perSecond {
			t.Errorf("in an outage, %d were taken", taken)
		}
	}
}

func TestATransferLooksFreshForAFewSecondsOfEachMinute(t *testing.T) {
	for _, lifeMs := range []uint64{60_000, 300_000, ledger.LifetimeMaxMs} {
		for ageMs, want := range map[int64]bool{-1500: false, -900: true, 0: true, 2900: true, 3100: false, 50_000: false} {
			if looksFresh(startMs+lifeMs, uint64(startMs+ageMs)) != want {
				t.Errorf("with a life of %d ms and an age of %d, want %t", lifeMs, ageMs, want)
			}
		}
	}
}

// A peer is not throttled, so its flood shrinks every other node's share. That must not shut out those who outbid it.
func TestAPeersFloodAtAHigherFeeDoesNotThrottleTheSuggestedOne(t *testing.T) {
	o := newOverloaded(t)
	for at := range 25 {
		for _, bid := range o.payments(3*overloadedCarries, 5) {
			_ = o.admit(&item{id: o.id(bid), transfer: bid})
		}
		o.second(nil)
		if at >= 15 {
			o.mustSubmit(o.payments(100, o.SuggestedFee())...)
		}
	}
	if len(o.calls(o.payments(100, 5))) == 0 {
		t.Error("at the flood's own fee nothing is refused")
	}
}

// Three blocks' worth wait throughout, and one payer sends a tenth of all.
func TestInALastingBacklogABusyPayerIsNotPassedForEver(t *testing.T) {
	const busy, waitsBlocksMax = overloadedCarries / 10, 3 * oldestEvery
	o := newOverloaded(t)
	sentAt := map[ledger.Reference]int{}
	relay := func(at, blocks int) {
		for _, transfer := range slices.Concat(o.many(1, blocks*busy), o.payments(blocks*(overloadedCarries-busy), 1)) {
			if sentAt[transfer.Reference] = at; o.admit(&item{id: o.id(transfer), transfer: transfer}) != nil {
				t.Fatal("a peer was refused")
			}
		}
	}
	relay(0, 3)
	for at := range 40 {
		o.nowMs += 1000
		o.nextBlock(overloadedCarries)
		relay(at, 1)
		for _, transfer := range o.All() {
			if at-sentAt[transfer.Reference] > waitsBlocksMax {
				t.Fatalf("a transfer that came before block %d still waits after block %d", sentAt[transfer.Reference], at)
			}
		}
	}
}

func TestAnOverdueFloodLeavesMostOfEachBlockToOthers(t *testing.T) {
	o := newOverloaded(t)
	flood := o.fill(1, 20*overloadedCarries)
	for range soonBlocks {
		o.nextBlock(overloadedCarries)
	}
	o.mustSubmit(o.payments(overloadedCarries*7/10, 1)...)
	o.nowMs += spreadAfterMs
	o.nextBlock(overloadedCarries)
	left := o.candidates()
	if !slices.EqualFunc(left, flood[len(flood)-len(left):], func(a, b ledger.Transfer) bool { return a.Reference == b.Reference }) {
		t.Error("what the block left is not the end of the flood, in its order")
	}
}

// Blocks carry five sixths of what is offered for two minutes, and four payers send a tenth of it. Those who are refused ask every 5 s.
func TestInALastingOverloadNobodyIsRefusedUntilItEnds(t *testing.T) {
	const offered, busy, asksEvery, seconds, waitsSecondsMax = overloadedCarries * 6 / 5, overloadedCarries * 3 / 100, 5, 130, 115
	o, random := newOverloaded(t), rand.New(rand.NewPCG(1, 1))
	o.Strain()
	sentAt := map[ledger.Reference]int{}
	var again [asksEvery][]ledger.Transfer
	for at := range seconds + 30 {
		var calls []ledger.Transfer
		if at < seconds {
			calls = slices.Concat(o.payments(offered-4*busy, 1), o.many(1, busy), o.many(2, busy), o.many(3, busy), o.many(4, busy))
		}
		for i := range calls {
			sentAt[calls[i].Reference], calls[i].ExpiresAtMs = at, o.nowMs+600_000
		}
		calls = append(calls, again[at%asksEvery]...)
		random.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
		again[at%asksEvery] = o.second(calls)
		for _, transfer := range again[at%asksEvery] {
			if at-sentAt[transfer.Reference] >= waitsSecondsMax {
				t.Fatalf("a transfer of second %d is still refused in second %d", sentAt[transfer.Reference], at)
			}
		}
	}
}
