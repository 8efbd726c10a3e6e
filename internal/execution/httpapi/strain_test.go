package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAStrainedNodeTurnsNobodyAwayWhileOneBlockCanClearItsBacklog(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.poolMax, o.extra = 200_000, 1_000_000 })
		ctx, stop := context.WithCancel(t.Context())
		var upkeep sync.WaitGroup
		upkeep.Go(func() { _ = n.Pool.Run(ctx) })
		defer upkeep.Wait()
		defer stop()
		for _, want := range []int{http.StatusAccepted, http.StatusTooManyRequests} {
			relayed := make([]ledger.Transfer, sparedBacklog)
			for i := range relayed {
				relayed[i], _ = n.sign(nil)
			}
			n.check(errors.Join(n.Pool.AddRemote(relayed)...))
			n.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })).ServeHTTP(nil, nil)
			time.Sleep(2 * time.Second)
			own, _ := n.sign(nil)
			if got := n.post(own, "").status; got != want {
				t.Errorf("with %d waiting, the answer was %d", n.Pool.Len(), got)
			}
		}
	})
}
