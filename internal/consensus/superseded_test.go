package consensus_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// laggard is an engine that, while it is slow, executes each payload well after the other nodes have finalized it.
type laggard struct {
	engineapi.Engine

	slow *atomic.Bool
}

func (l laggard) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	if l.slow.Load() && !await.Sleep(ctx, slotMs*time.Millisecond) {
		return nil, ctx.Err()
	}
	return l.Engine.NewPayloads(ctx, payloads)
}

func TestAnEngineThatLagsIsToldThatALaterBlockIsFinal(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		var slow atomic.Bool
		n := c.nodes[0]
		n.config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return laggard{n.Engine, &slow} }
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		slow.Store(true)
		c.await("it is told so under a lease", func(s engineState) bool { return s.Choice.SupersededMs != 0 && s.Choice.LeaseUntilMs != 0 }, n)
		slow.Store(false)
		c.awaitSettling(c.nodes...)
		c.await("that is taken back", func(s engineState) bool { return s.Choice.SupersededMs == 0 }, n)
	})
}
