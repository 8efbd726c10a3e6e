package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Blocks carry 1,000 a second, in lumps, and clients offer far more.
func TestInAnOverloadClientsTransfersAreTakenAtThePaceOfBlocks(t *testing.T) {
	const carried, offered, secondsApart = 1000, 5000, 3
	b := newBench(t, 200_000, vfs.NewMem())
	var waiting []ledger.Transfer
	second := func(at int) (taken int) {
		if at%secondsApart == 0 {
			count := min(len(waiting), secondsApart*carried)
			block := b.block(waiting[:count]...)
			block[0].Block.Header.Height, waiting = uint64(at/secondsApart+1), waiting[count:]
			b.HeadMoved(nil, block)
		}
		b.nowMs += 1000
		b.tick()
		before := len(waiting)
		waiting = append(waiting, b.fill(1, offered)...)
		return len(waiting) - before
	}
	for at := range 45 {
		if at < 15 { // Afterwards the limit must hold by itself, or the node would only be strained again.
			b.Strain()
		}
		if taken := second(at); at >= 27 && (taken < carried/4 || taken > 2*carried || b.Len() > 2*intakeSeconds*carried) {
			t.Errorf("in second %d, %d were taken, and %d wait", at, taken, b.Len())
		}
	}
	b.mustSubmit(b.bidding(1, b.SuggestedFee()), b.unsigned(2))

	for range intakeLingers/upkeepInterval + 1 {
		b.HeadMoved(nil, b.block())
		b.nowMs += 1000
		b.tick()
	}
	if taken := len(b.fill(1, offered)); taken != offered {
		t.Errorf("after the overload, %d were taken", taken)
	}
}

// overloaded is a strained node whose blocks carry [overloadedCarries] a second, and whose clients have one transfer each.
type overloaded struct {
	*bench
	height uint64
}

const overloadedCarries = 1000

func (o *overloaded) payments(count int, fee ledger.Amount) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	for i := range transfers {
		transfers[i] = o.bidding(1, fee)
		copy(transfers[i].Payer[1:], transfers[i].Reference[:8])
	}
	return transfers
}

// second makes a block, and returns those of the calls that are then refused.
func (o *overloaded) second(calls []ledger.Transfer) (refused []ledger.Transfer) {
	waiting := o.candidates()
	block := o.block(waiting[:min(len(waiting), overloadedCarries)]...)
	o.height++
	block[0].Block.Header.Height = o.height
	o.HeadMoved(nil, block)
	o.nowMs += 1000
	o.Strain()
	o.tick()
	return slices.DeleteFunc(calls, func(t ledger.Transfer) bool { return o.submit(t) == nil })
}

func TestKnownIssueAfterAnOverloadNewPaymentsWaitBehindTheRefusedOnes(t *testing.T) {
	const ordinary = overloadedCarries / 10
	o := &overloaded{bench: newBench(t, 200_000, vfs.NewMem())}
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
	again = slices.DeleteFunc(again, func(t ledger.Transfer) bool { return slices.Compare(t.Reference[:], firstNew.Reference[:]) < 0 })
	var symptom error
	if len(again) > ordinary {
		symptom = fmt.Errorf("5 s after the overload, %d of %d new payments are still refused", len(again), 5*ordinary)
	}
	knownissue.Shows(t, symptom)
}

func TestKnownIssueAnOverloadAtTheSuggestedFeeIsNotPaced(t *testing.T) {
	const pacedMax = 2 * intakeSeconds * overloadedCarries
	backlogAt := func(fee func(*Pool) ledger.Amount) int {
		o := &overloaded{bench: newBench(t, 200_000, vfs.NewMem())}
		for range 10 {
			o.second(o.payments(4*overloadedCarries, fee(o.Pool)))
		}
		return o.Len()
	}
	if backlog := backlogAt((*Pool).MinFee); backlog > pacedMax {
		t.Fatalf("at the least fee, %d wait", backlog)
	}
	var symptom error
	if backlog := backlogAt((*Pool).SuggestedFee); backlog > pacedMax {
		symptom = fmt.Errorf("after 10 s, %d wait", backlog)
	}
	knownissue.Shows(t, symptom)
}
