package consensus_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// forgetful is an engine that loses some bodies between filling and executing them, as it would by a restart.
type forgetful struct {
	engineapi.Engine

	node  *node
	loses func(payload wire.Hash) bool
}

func (f forgetful) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	for _, payload := range payloads {
		if hash := payload.Header.Hash(); payload.IsBlinded() && f.loses(hash) {
			f.node.Change(func(s *engineState) { delete(s.Bodies, hash) })
		}
	}
	return f.Engine.NewPayloads(ctx, payloads)
}

func (n *node) forgets(loses func(payload wire.Hash) bool) {
	n.config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return forgetful{n.Engine, n, loses} }
}

// Two nodes of three are up, so no block is final without the forgetful one.
func TestAValidatorWhoseEngineHasLostABodyFetchesItAgainAndVotes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.fillPools()
		var losing atomic.Bool
		var lost sync.Map
		c.nodes[0].forgets(func(payload wire.Hash) bool {
			if losing.Load() {
				lost.Store(payload, true)
			}
			return losing.Load()
		})
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes[2])
		losing.Store(true)
		c.await("a payload that was lost is final", func(s engineState) bool {
			_, was := lost.Load(s.Finalized.Hash)
			return was
		}, c.nodes[:2]...)
		c.requireOneChain(c.nodes[:2]...)
	})
}

// So it is after a power cut that finds a block in every consensus store, and executed by no engine.
func TestABlockWhoseBodyEveryEngineHasLostGivesWayToItsBackup(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.fillPools()
		var armed atomic.Bool
		var victim atomic.Pointer[wire.Hash]
		for _, n := range c.nodes {
			n.config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return unreadable{n.Engine, &armed, &victim} }
		}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		armed.Store(true)
		p2ptest.Await(t, "a body has been doomed", func() bool { return victim.Load() != nil })
		for range 4 {
			c.awaitSettling(c.nodes...)
		}
		for _, n := range c.nodes {
			n.Change(func(s *engineState) {
				if _, executed := s.Payloads[*victim.Load()]; executed || s.Bodies[*victim.Load()] == nil {
					t.Error("the block was executed, or never filled, so the test shows nothing")
				}
			})
		}
	})
}

func is(victim *atomic.Pointer[wire.Hash], payload wire.Hash) bool {
	doomed := victim.Load()
	return doomed != nil && *doomed == payload
}

// unreadable dooms the first payload to be built once it is armed. All can fill that one, and none can read it whole.
// Its proposer's spare copy is no better, as if that node had an earlier release, or had lost its store.
type unreadable struct {
	engineapi.Engine

	armed  *atomic.Bool
	victim *atomic.Pointer[wire.Hash]
}

func (u unreadable) GetPayload(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	payload, err := u.Engine.GetPayload(ctx, request)
	if err == nil && u.armed.Load() {
		u.victim.CompareAndSwap(nil, new(payload.Header.Hash()))
	}
	return payload, err
}

func (u unreadable) ReadPayload(ctx context.Context, excerpt *engineapi.Excerpt) (*ledger.CompactBlock, error) {
	read, err := u.Engine.ReadPayload(ctx, excerpt)
	switch {
	case err != nil || !is(u.victim, excerpt.Payload) || excerpt.Compact || len(excerpt.Places) > 0:
		return read, err
	case u.armed.Swap(false): // The proposer asks first.
		return &ledger.CompactBlock{Block: *read.Block.Blinded()}, nil
	}
	return nil, engineapi.ErrUnknownBlock
}

// NewPayloads answers for the victim without forgetting it, or peers could not have filled it.
func (u unreadable) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]engineapi.PayloadStatus, error) {
	if is(u.victim, payloads[0].Header.Hash()) && len(payloads) == 1 {
		return []engineapi.PayloadStatus{{Verdict: ledger.Syncing, LacksBody: true}}, nil
	}
	return u.Engine.NewPayloads(ctx, payloads)
}

func TestANodeThatHasLostEitherStoreReturnsAmongPeersThatStoreBlindedPayloads(t *testing.T) {
	for name, lose := range map[string]func(*node){
		"the engine's":          func(n *node) { n.Wipe() },
		"the consensus layer's": func(n *node) { n.disk = vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, 3)
				c.fillPools()
				c.start(c.nodes...)
				for range 8 {
					c.awaitSettling(c.nodes...)
				}
				c.cutPower(c.nodes[0])
				lose(c.nodes[0])
				c.start(c.nodes[0])
				c.awaitSettling(c.nodes...)
			})
		})
	}
}
