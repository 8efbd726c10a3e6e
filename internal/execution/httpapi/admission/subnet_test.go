package admission

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

// A crowd is some addresses of one subnet.
type crowd struct {
	format string
	count  int
}

var crowds = []crowd{{"10.0.0.%d", 1}, {"10.0.0.%d", 256}, {"2001:db8:%x::1", 256}}

func (c crowd) at(i int) string { return fmt.Sprintf(c.format, i%c.count) }

func TestAllTheAddressesOfASubnetHaveOneShareOfMemory(t *testing.T) {
	const run = 2 << 20 // An answer of /v1/ledger, without which a shop hears of no payment.
	for _, addresses := range crowds {
		g := newGate(t, Config{MemoryBytes: 144 << 20})
		for i := range g.memory.budget() / connectionBytes {
			g.connect(addresses.at(i))
		}
		if err := g.connect(shop).Reserve(run); err != nil {
			t.Errorf("beside %v: %v", addresses, err)
		}
		for i := range 1000 {
			if poll := g.connect(shop); !poll.MayWait(Poll) {
				t.Fatalf("beside %v, a shop has room for %d long polls", addresses, i)
			}
		}
	}
}

func TestAllTheAddressesOfASubnetHaveOneShareOfTurns(t *testing.T) {
	for _, addresses := range crowds {
		race.Bubble(t, func(t *testing.T) {
			g := gateFor(t, 10_000)
			ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
			defer stop()
			var calls sync.WaitGroup
			defer calls.Wait()
			for i := range 256 {
				flood(ctx, g, addresses.at(i), 1, 20*time.Millisecond, &calls)
			}
			// The shop sends ten batches a second, and so needs a hundredth of the node's time.
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				c := g.connect(shop)
				calls.Go(func() {
					if c.Turn(t.Context(), func() error { time.Sleep(4 * time.Millisecond); return nil }) != nil {
						t.Errorf("beside %v, a batch was refused", addresses)
						stop()
					}
				})
			}
		})
	}
}
