package mempool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
