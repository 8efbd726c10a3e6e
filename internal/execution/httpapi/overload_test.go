package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestASlowNodeRefusesAtOnceButNotWhileTheNextBlockMayTakeItAll(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.poolMax, o.extra, o.slow = 200_000, 1_000_000, true })
		ctx, stop := context.WithCancel(t.Context())
		var upkeep sync.WaitGroup
		upkeep.Go(func() { _ = n.Pool.Run(ctx) })
		defer upkeep.Wait()
		defer stop()
		pass := func(seconds int) {
			for range seconds {
				n.nowMs.Add(1000)
				n.choose(engineapi.ForkChoice{Head: n.head()}) // It renews the lease.
				time.Sleep(time.Second + time.Millisecond)
			}
		}
		pass(1)
		relayed := make([]ledger.Transfer, ledger.TransfersMax/2)
		for i := range relayed {
			relayed[i], _ = n.sign(nil)
		}
		n.check(errors.Join(n.Pool.AddRemote(relayed)...))
		pass(2)
		taken, _ := n.sign(nil)
		n.post(taken, "").wantStatus(http.StatusAccepted, "pending")

		pass(7)
		for _, retryAfter := range []string{"1", "2"} {
			refused, _ := n.sign(nil) // Its payer has the whole backlog.
			began := time.Now()
			answer := n.post(refused, "?wait=8s")
			if answer.status != http.StatusTooManyRequests || answer.header.Get("Retry-After") != retryAfter || time.Since(began) > time.Millisecond {
				t.Errorf("%d after %s, with a Retry-After of %q", answer.status, time.Since(began), answer.header.Get("Retry-After"))
			}
			pass(4)
		}
		const crowd = 10 * promptRefusalsPerSecond
		var calls sync.WaitGroup
		var prompt atomic.Int32
		for range crowd {
			refused, _ := n.sign(nil)
			calls.Go(func() {
				began := time.Now()
				if n.post(refused, "").wantProblem(http.StatusTooManyRequests, rest.CodeBusy); time.Since(began) < pauseFor {
					prompt.Add(1)
				}
			})
		}
		if calls.Wait(); prompt.Load() != 2*promptRefusalsPerSecond {
			t.Errorf("of a crowd of %d, %d were refused at once", crowd, prompt.Load())
		}
		n.post(taken, "").wantStatus(http.StatusAccepted, "pending")
		dearer, _ := n.sign(func(t *ledger.Transfer) { t.Fee = 2 })
		n.post(dearer, "").wantStatus(http.StatusAccepted, "pending")
	})
}
