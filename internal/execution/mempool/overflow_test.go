package mempool

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// orphansLost has a pool of ten take back a fork's transfers, and counts those that never reach another block.
func orphansLost(t *testing.T, count int) int {
	b := newBench(t, 10, vfs.NewMem())
	orphans := make([]ledger.Transfer, count)
	for i := range orphans {
		orphans[i] = b.unsigned(1)
	}
	fork := b.block(orphans...)
	b.HeadMoved(nil, fork)
	b.HeadMoved(fork, b.block())
	for range len(orphans) {
		b.tick()
		next := b.candidates()
		b.HeadMoved(nil, b.block(next...))
		count -= len(next)
	}
	return count
}

func TestKnownIssueAReorgLosesTheOrphansThatThePoolHasNoRoomFor(t *testing.T) {
	if lost := orphansLost(t, 10); lost != 0 {
		t.Fatalf("%d were lost that had room", lost)
	}
	var symptom error
	if lost := orphansLost(t, 12); lost > 0 {
		symptom = fmt.Errorf("%d transfers that had been included never return", lost)
	}
	knownissue.Shows(t, symptom)
}
