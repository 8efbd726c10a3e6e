package throttle

import "time"

// flowSmoothing is the time over which a flow is averaged.
const flowSmoothing = 2 * time.Second

// A flow is a moving average, and the count that has yet to enter it.
type flow struct {
	perSecond float64
	count     int
	last      [2]float64 // The rates that entered it last.
}

func (f *flow) fold(elapsed time.Duration) {
	f.last = [2]float64{float64(f.count) / max(elapsed, time.Millisecond).Seconds(), f.last[0]}
	span := max(elapsed, flowSmoothing).Seconds()
	f.perSecond, f.count = (f.perSecond*(span-elapsed.Seconds())+float64(f.count))/span, 0
}

// goesOn is the average without what it remembers of a burst that has ended.
func (f *flow) goesOn() float64 { return min(f.perSecond, max(f.last[0], f.last[1])) }

const (
	// The rate of blocks is taken over at least so many, and so long. A node that has lagged takes several in an instant.
	measuredBlocksMin, measuredSpanMin = 4, 3 * time.Second
	measuredBlocksMax                  = 32
)

type block struct {
	at     time.Duration
	weight int
	full   bool
}

// blocks holds the last few since an outage.
type blocks struct {
	ring  [measuredBlocksMax]block
	count int
	news  bool
}

func (b *blocks) add(next block) {
	b.ring[b.count%len(b.ring)], b.news = next, true
	b.count++
}

// takeNews reports whether a block has come since it was last called.
func (b *blocks) takeNews() (news bool) {
	news, b.news = b.news, false
	return news
}

func (b *blocks) back(n int) block { return b.ring[(b.count-1-n)%len(b.ring)] }
func (b *blocks) newest() block    { return b.back(0) }

// measured is how many of the newest blocks the rate goes by. The one before them gives only a time.
func (b *blocks) measured() (n int) {
	for n < min(b.count, len(b.ring))-1 && (n < measuredBlocksMin || b.newest().at-b.back(n).at < measuredSpanMin) {
		n++
	}
	return n
}

// interval is the mean time between blocks.
func (b *blocks) interval() time.Duration {
	n := b.measured()
	return (b.newest().at - b.back(n).at) / time.Duration(max(n, 1))
}

// perSecond is the weight that blocks carry. It begins to fall once the next one is overdue.
func (b *blocks) perSecond(now time.Duration) float64 {
	n, weight := b.measured(), 0
	for i := range max(n, 1) {
		weight += b.back(i).weight
	}
	return float64(weight) / max(max(b.newest().at, now-b.interval())-b.back(n).at, time.Second).Seconds()
}

// mostlyFull goes by several blocks, since a proposer can say what it likes of its own.
func (b *blocks) mostlyFull() bool {
	if b.count <= measuredBlocksMin {
		return false
	}
	full := 0
	for i := range measuredBlocksMin {
		if b.back(i).full {
			full++
		}
	}
	return 2*full >= measuredBlocksMin
}
