package consensus_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// loseEveryEngine empties all the engines at once, and reports whether the consensus stores could not fill them again.
func (c *cluster) loseEveryEngine() error {
	c.start(c.nodes...)
	for range 4 {
		c.awaitSettling(c.nodes...)
	}
	c.cutPower(c.nodes...)
	return c.restartWithEmptyEngines()
}

func (c *cluster) restartWithEmptyEngines() error {
	var before uint64
	for _, n := range c.nodes {
		before = max(before, n.State().Finalized.Height)
		n.Wipe()
	}
	c.start(c.nodes...)
	for deadline := time.Now().Add(2 * time.Minute); c.nodes[0].State().Finalized.Height <= before; time.Sleep(time.Second) {
		if state := c.nodes[0].State(); time.Now().After(deadline) {
			return fmt.Errorf("height %d was final, and two minutes later only %d is", before, state.Finalized.Height)
		}
	}
	return nil
}

func TestSmallPayloadsAreReplayedWhenEveryEngineHasLostThem(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		if err := newCluster(t, 3).loseEveryEngine(); err != nil {
			t.Error(err)
		}
	})
}

// The larger network has more peers than are asked at once for a block.
func TestLargePayloadsAreReplayedWhenEveryEngineHasLostThem(t *testing.T) {
	for _, nodes := range []int{3, 12} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, nodes)
				c.fillPools()
				if err := c.loseEveryEngine(); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// hangingEngine hangs for the first few times that it is asked for the whole of a payload, as a paused process does.
type hangingEngine struct {
	engineapi.Engine

	hangsLeft *atomic.Int32
}

func (e hangingEngine) ReadPayload(ctx context.Context, excerpt *engineapi.Excerpt) (*ledger.CompactBlock, error) {
	if !excerpt.Compact && len(excerpt.Places) == 0 && e.hangsLeft.Add(-1) >= 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return e.Engine.ReadPayload(ctx, excerpt)
}

func TestAPayloadOutlivesEveryEngineThoughItsProposersEngineHung(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.fillPools()
		var hangsLeft atomic.Int32
		hangsLeft.Store(2)
		for _, n := range c.nodes {
			n.config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return hangingEngine{n.Engine, &hangsLeft} }
		}
		if err := c.loseEveryEngine(); err != nil {
			t.Error(err)
		}
	})
}

// publishWatcher is told of each block before it goes out.
type publishWatcher struct {
	consensus.Outbox

	notice func(*beacon.Block)
}

func (w publishWatcher) PublishBlock(block *beacon.Block) {
	w.notice(block)
	w.Outbox.PublishBlock(block)
}

func TestAPayloadOutlivesEveryEngineThoughItsProposerLostPowerAsItWentOut(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.fillPools()
		type moment struct {
			block *beacon.Block
			disk  *vfs.MemFS
		}
		var last atomic.Pointer[moment]
		proposer := c.nodes[0]
		proposer.config.WrapOutbox = func(next consensus.Outbox) consensus.Outbox {
			return publishWatcher{next, func(block *beacon.Block) {
				last.Store(&moment{block, proposer.disk.CrashClone(vfs.CrashCloneCfg{})})
			}}
		}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.await("the proposer's newest payload is final", func(s engineState) bool {
			made := last.Load()
			return made != nil && made.block.Header.Payload == s.Finalized.Hash
		}, c.nodes[1])
		disk := last.Load().disk
		c.cutPower(c.nodes...)
		proposer.disk = disk
		if err := c.restartWithEmptyEngines(); err != nil {
			t.Error(err)
		}
	})
}

// slowVoter holds back each vote.
type slowVoter struct {
	consensus.Outbox

	delay time.Duration
}

func (v slowVoter) Cast(statement beacon.Statement, except ...bls.PublicKey) {
	time.AfterFunc(v.delay, func() { v.Outbox.Cast(statement, except...) })
}

// When votes are slow, a proposer makes its block before it has the parent's notarization, and stores it only once that comes.
func TestAPayloadOutlivesEveryEngineThoughItWasProposedBeforeItsParentWasNotarized(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.fillPools()
		for _, n := range c.nodes {
			n.config.WrapOutbox = func(next consensus.Outbox) consensus.Outbox { return slowVoter{next, slotMs * time.Millisecond / 2} }
		}
		c.start(c.nodes...)
		for range 12 {
			c.awaitSettling(c.nodes...)
		}
		c.cutPower(c.nodes...)
		if err := c.restartWithEmptyEngines(); err != nil {
			t.Error(err)
		}
	})
}
