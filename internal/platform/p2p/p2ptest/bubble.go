package p2ptest

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

// memory serves every bubble of a test binary. It never gives out a port twice, so they cannot meet.
var memory = link.NewMemory(link.Layout{})

// Bubble runs a test, in parallel with others, on a virtual clock. Hosts that it makes from [Config] have
// sockets in memory. So waiting costs nothing, and a busy machine cannot make the test late.
// That holds under the race detector too, at the price that [race.Bubble] names.
func Bubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	SoleBubble(t, test)
}

// SoleBubble is [Bubble] for a test that must run alone, such as one that measures the heap.
func SoleBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	race.Bubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must outlive the timers of the hosts that it has closed.
		test(t)
	})
}

// Sockets returns sockets in memory if it is called in a bubble, and otherwise nil, which means the system's.
func Sockets() sockets.Network {
	const bubblesBegin = 2000 // The year.
	if time.Now().Year() > bubblesBegin {
		return nil
	}
	return memory.Plug(link.Owner{Address: netip.AddrFrom4([4]byte{127, 0, 0, 1}), Delay: 100 * time.Microsecond})
}
