package kernel

import (
	"math/rand/v2"
	"time"
)

// Links give each pair of nodes a fixed delay, the same both ways, without a table of pairs.
type Links struct {
	Seed     uint64
	Min, Max time.Duration
}

// Delay is how long a message takes between two nodes.
func (l Links) Delay(a, b int) time.Duration {
	pair := uint64(min(a, b))<<32 | uint64(max(a, b))
	return l.Min + time.Duration(mix(pair^mix(l.Seed))%uint64(l.Max-l.Min+1))
}

// Between draws a span from low to high, both included.
func Between[M Moment](random *rand.Rand, low, high M) M {
	return low + M(random.Uint64N(uint64(high-low)+1))
}

// mix is the output function of SplitMix64, which turns neighbouring numbers into unrelated ones.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
