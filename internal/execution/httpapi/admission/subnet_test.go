package admission

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAllTheAddressesOfASubnetHaveOneShareOfMemory(t *testing.T) {
	const run = 2 << 20 // An answer of /v1/ledger, without which a shop hears of no payment.
	for _, addresses := range []int{1, 256} {
		g := New(Config{MemoryBytes: 144 << 20})
		for i := range g.memory.budget() / connectionBytes {
			g.connect(fmt.Sprint("10.0.0.", i%addresses))
		}
		if err := g.connect(shop).Reserve(run); err != nil {
			t.Errorf("beside %d addresses: %v", addresses, err)
		}
		for i := range 1000 {
			if poll := g.connect(shop); !poll.MayWait() {
				t.Fatalf("beside %d addresses, a shop has room for %d long polls", addresses, i)
			}
		}
	}
}

func TestAllTheAddressesOfASubnetHaveOneShareOfTurns(t *testing.T) {
	for _, addresses := range []int{1, 256} {
		synctest.Test(t, func(t *testing.T) {
			g := gateFor(10_000)
			ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
			defer stop()
			var calls sync.WaitGroup
			defer calls.Wait()
			for i := range 256 {
				flood(ctx, g, fmt.Sprint("10.0.0.", i%addresses), 1, 20*time.Millisecond, &calls)
			}
			// The shop sends ten batches a second, and so needs a hundredth of the node's time.
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				c := g.connect(shop)
				calls.Go(func() {
					if c.Turn(t.Context(), func() error { time.Sleep(4 * time.Millisecond); return nil }) != nil {
						t.Errorf("beside %d addresses, a batch was refused", addresses)
						stop()
					}
				})
			}
		})
	}
}
