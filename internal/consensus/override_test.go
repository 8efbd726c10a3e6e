package consensus_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// finalizeLoser loses finalize votes for as long as it is told to, and counts them.
type finalizeLoser struct {
	consensus.Outbox

	losing *atomic.Bool
	lost   *atomic.Int32
}

func (o finalizeLoser) Cast(statement beacon.Statement, except ...bls.PublicKey) {
	if statement.Kind == beacon.Finalize && o.losing.Load() {
		o.lost.Add(1)
		return
	}
	o.Outbox.Cast(statement, except...)
}

// No chain can leave a notarized block's round without it, and somebody may hold its finalization.
// So the override must not take: mining on would make blocks that have to be dropped in the end.
func TestAnOverrideAfterAPayloadIsNotarizedHaltsEveryNodeUntilItsTerminalBlockIsAllowed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		var losing atomic.Bool
		var lost atomic.Int32
		losing.Store(true)
		for _, n := range c.nodes {
			n.config.WrapOutbox = func(inner consensus.Outbox) consensus.Outbox { return finalizeLoser{inner, &losing, &lost} }
		}
		c.start(c.nodes...)
		c.await("the head has a payload", func(s engineState) bool { return s.Head.Height > 0 }, c.nodes...)
		lost.Store(0)
		p2ptest.Await(c, "two more rounds have ended", func() bool { return lost.Load() > 4 })

		c.configure(c.withThreshold(0), c.nodes...)
		c.await("it has halted, and names the block to pin", func(s engineState) bool {
			return strings.Contains(s.Choice.Halt, terminal.Hash().String())
		}, c.nodes...)

		losing.Store(false)
		c.configure(network.Handoff{Beacon: c.file.Beacon(), TerminalHash: terminal.Hash()}, c.nodes...)
		c.awaitSettling(c.nodes...)
		if first := c.nodes[0].transition(); first.Parent != terminal.Hash() {
			t.Errorf("settled on %s", first.Parent)
		}
	})
}
