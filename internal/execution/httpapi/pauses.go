package httpapi

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A blockWait is the time that one block took.
type blockWait struct {
	ms uint64
	// difficulty is the most that it asked for. That falls while nobody mines.
	difficulty ledger.Work
}

// pausedMs adds up the waits that chance cannot explain, at the rate that the shorter ones show. Mining had stopped
// then, and has resumed since. The waits, which it sorts, together added that much work.
func pausedMs(waits []blockWait, work ledger.Work) (paused uint64) {
	slices.SortFunc(waits, func(a, b blockWait) int { return cmp.Compare(b.ms, a.ms) })
	var restMs uint64
	for _, wait := range waits {
		restMs += wait.ms
	}
	for _, wait := range waits[:max(len(waits)-stallSampleMin, 0)] {
		restMs -= wait.ms
		if restMs == 0 || float64(wait.ms)*float64(work)/float64(restMs) <= stallIntervals*float64(wait.difficulty) {
			break
		}
		paused += wait.ms
	}
	return paused
}
