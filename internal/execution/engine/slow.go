package engine

import (
	"sync/atomic"
	"time"
)

const (
	// hurryAfter is longer than a node with time to spare takes to build a block at the peak.
	hurryAfter = 60 * time.Millisecond
	// A block of ordinaryTransfers takes about a fifth of slowAfter on a core of its own. A larger one is allowed more.
	slowAfter, ordinaryTransfers = 300 * time.Millisecond, 2048
	// countedMax keeps one hiccup of the disk from counting for more than a round.
	countedMax = 3 * slowAfter
)

// executions is a moving average of the time to execute a payload, in which the last counts for half.
type executions struct{ average, averageBefore atomic.Int64 }

// note may lose one of two payloads that end at once, which does no harm.
func (x *executions) note(took time.Duration, transfers uint32) {
	counted := min(took*ordinaryTransfers/time.Duration(max(transfers, ordinaryTransfers)), countedMax)
	x.averageBefore.Store(x.average.Swap((x.average.Load() + int64(counted)) / 2))
}

// Slow reports whether the node is short of processor time, going by its last payloads.
func (e *Engine) Slow() bool { return time.Duration(e.executions.average.Load()) > slowAfter }

// Starved reports whether the node was [Engine.Slow] before its last payload too. Clients are refused only on that evidence,
// since one pause just before an outage would otherwise count for the whole of it.
func (e *Engine) Starved() bool {
	return e.Slow() && time.Duration(e.executions.averageBefore.Load()) > slowAfter
}
