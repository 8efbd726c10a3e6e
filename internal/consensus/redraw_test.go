package consensus_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// eraTap keeps the first era proof that an engine is given.
type eraTap struct {
	engineapi.Engine

	first *atomic.Pointer[rest.Era]
}

func (e eraTap) AddEra(ctx context.Context, era uint64, proof []byte) error {
	e.first.CompareAndSwap(nil, &rest.Era{Era: era, Proof: proof})
	return e.Engine.AddEra(ctx, era, proof)
}

// unplannedScene has two nodes, neither of which finalizes without the other, on a beacon chain with no plan and one closed era.
func unplannedScene(t *testing.T, play func(c *cluster, closed rest.Era)) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, closed := newCluster(t, 2), new(atomic.Pointer[rest.Era])
		c.file.Handoff.Threshold, c.file.Beacon().EpochSlots, c.file.Beacon().EraSlots = 0, 4, 8
		c.configure(*c.file.Handoff, c.nodes...)
		c.nodes[0].config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return eraTap{c.nodes[0].Engine, closed} }
		c.start(c.nodes...)
		p2ptest.Await(t, "an era closes", func() bool { return closed.Load() != nil })
		play(c, *closed.Load())
	})
}

// redraw gives every node a genesis that is the last of some drawings, and a plan with it.
func (c *cluster) redraw(drawings int) {
	for range drawings {
		genesis := *c.file.Beacon()
		genesis.TimeMs = max(genesis.TimeMs+1, uint64(time.Now().UnixMilli())+3*slotMs)
		c.file.Handoff = &network.Handoff{Beacon: &genesis, Replaces: new(c.file.Handoff.AsRedrawn())}
	}
	c.file.Handoff.Threshold = consensustest.Threshold
	c.configure(*c.file.Handoff, c.nodes...)
}

func (c *cluster) giveCheckpoint(n *node, era rest.Era) {
	n.config.Settings.Consensus.Checkpoint = filepath.Join(c.TempDir(), "checkpoint.json")
	text, err := json.Marshal(era)
	c.must(err)
	c.must(os.WriteFile(n.config.Home.CheckpointFile(n.config.Settings), text, 0o600))
}

func TestACheckpointOfAReplacedGenesisHoldsUpNeitherANodeNorASigner(t *testing.T) {
	for name, named := range map[string]bool{"it names its chain": true, "an earlier release gave it": false} {
		t.Run(name, func(t *testing.T) {
			unplannedScene(t, func(c *cluster, closed rest.Era) {
				own, former := c.nodes[0], c.nodes[1]
				if c.cutPower(own, former); named {
					closed.BeaconID = wire.Hash(beacon.IDOf(&c.file))
				}
				c.giveCheckpoint(own, closed)
				c.giveCheckpoint(former, closed)
				c.redraw(1)
				c.start(own)
				config := former.config
				front := c.front(&config)
				c.startSigner(config)
				c.awaitSettling(own, front)
			})
		})
	}
}

// Its engine took the files while the consensus process was stopped, or restarted on the last of them.
func TestAConsensusProcessThatHasMissedADrawingJoinsTheNext(t *testing.T) {
	unplannedScene(t, func(c *cluster, _ rest.Era) {
		c.cutPower(c.nodes[1])
		before := c.nodes[0].host.Load()
		c.redraw(2)
		p2ptest.Await(c, "the running node listens on its new port", func() bool { return c.nodes[0].host.Load() != before })
		c.start(c.nodes[1])
		c.awaitSettling(c.nodes...)
	})
}

// installs reports whether a stopped node that has run the first file takes the others in turn.
func (c *cluster) installs(files ...*network.File) error {
	kept, err := revisions.Open(home.Home(c.TempDir()))
	c.must(err)
	for _, file := range files {
		if err := cmp.Or(kept.CheckInstall(file.Revision()), kept.SetInstalled(file.Revision())); err != nil {
			return err
		}
	}
	return nil
}

// Every validator is honest. The signers give two of them a plan. They tell the third, whose node is stopped, that those two have gone.
func TestKnownIssueSignersCanGiveAStoppedNodeAnotherFinalChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		quorum, stopped := c.nodes[:2], c.nodes[2]
		c.file.Handoff.Threshold = 0
		first := networktest.Sign(&c.file)
		planned, redrawn, alone := first.Next(), first.Next(), *first.Beacon()
		planned.Handoff.Threshold, alone.Validators = consensustest.Threshold, alone.Validators[2:]
		redrawn.Handoff = &network.Handoff{Beacon: &alone, Replaces: new(first.Handoff.AsRedrawn()), Threshold: consensustest.Threshold}
		c.must(c.installs(first, networktest.SignedBy(planned, 0)))
		var symptom error
		if c.installs(first, networktest.Sign(redrawn)) == nil {
			c.configure(*planned.Handoff, quorum...)
			c.configure(*redrawn.Handoff, stopped)
			c.start(c.nodes...)
			c.awaitSettling(quorum...)
			c.awaitSettling(stopped)
			if ours, theirs := stopped.transition(), quorum[0].transition(); ours != theirs {
				symptom = fmt.Errorf("both %s and %s are final", ours.Ref(), theirs.Ref())
			}
		}
		knownissue.Shows(t, symptom)
	})
}
