package rest

import "time"

const (
	// FreshWait is how long a fresh read waits for its block, which takes about 3 s when all is well. Where roots trail,
	// a proof then has as long again for each of the blocks that must follow.
	FreshWait = 10 * time.Second
	// HeadWait is how long a read waits for the next head, or for the height that it names, before it is told syncing.
	HeadWait = 3 * time.Second
	// clocksDifferMs is the most by which honest clocks differ (rule 16, "Clocks").
	clocksDifferMs = 2000
	// BackdatedMs is how long before it is begun an honest block may be dated: up to a slot, by a clock
	// that may be slow. Building it can then take any time. So a block is sure to have been built before a moment only if
	// its child is dated this much earlier.
	BackdatedMs = 2000 + clocksDifferMs
)

// FreshAfterMs returns the time after which a finalized block must be dated, to answer a read that was asked at askedMs.
//
// No block that was final by then is dated over 2 s later, so a block that is comes after them all, and a node that is
// cut off or behind has none. A caller that gives a maxAge accepts a block of that age instead, and need not wait.
func FreshAfterMs(askedMs int64, maxAge time.Duration) int64 {
	if maxAge > 0 {
		return askedMs - maxAge.Milliseconds()
	}
	return askedMs + clocksDifferMs
}
