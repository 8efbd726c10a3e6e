package httpapi

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/receipt"
)

// In a bubble no call crosses a socket while the writer works. These readers need no socket, and so no clock.
func TestProofsAreTrueWhileTheWriterWorks(t *testing.T) {
	n := stakedNode(t, nil)
	n.payShop(1)
	var over atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer over.Store(true)
	for range 2 {
		readers.Go(func() {
			for !over.Load() {
				proof, err := n.Chain.ProveRow(shop.Row())
				if err == nil {
					_, _, err = receipt.OpenRow(shop.Row(), proof)
				}
				if err != nil {
					t.Error(err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	n.payWithGrowingLag()
}
