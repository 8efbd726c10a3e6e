//go:build slow

package consensus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// trustScene has a settled network on one machine, whose sleep stands for days that pass.
func trustScene(t *testing.T, size int, play func(c *cluster, pass func(days time.Duration))) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, size), new(machine)
		m.host(c.nodes...)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		play(c, func(days time.Duration) {
			m.slept.Add(int64(days * 24 * time.Hour))
			time.Sleep(5 * time.Second)
		})
	})
}

// requireRefusing wants the remedy said, and nothing new taken for final.
func (c *cluster) requireRefusing(n *node, finalized uint64) {
	c.Helper()
	time.Sleep(5 * time.Second)
	s := n.State()
	if why := s.Report.Syncing.Text; s.Finalized.Height > finalized || !strings.Contains(why, "consensus.checkpoint") || !strings.Contains(why, "node trust") {
		c.Errorf("it went from height %d to %d, and says %q", finalized, s.Finalized.Height, why)
	}
}

// trustEra does what `node trust` does.
func (c *cluster) trustEra(era beacon.Era, nodes ...*node) {
	for _, n := range nodes {
		c.must(n.config.Home.WriteTrust(home.Trust{Era: era, TimeMs: n.config.Clock.NowMs()}))
	}
}

// To the node, its peers may as well be paid-out keys with a history of their own.
func TestANodeWhoseTrustIsOlderThanTheWithdrawalDelayFollowsNobody(t *testing.T) {
	trustScene(t, 3, func(c *cluster, pass func(time.Duration)) {
		n := c.nodes[0]
		c.cutPower(n)
		for range 2 {
			pass(11)
			c.awaitSettling(c.nodes[1:]...)
		}
		before := n.State().Finalized.Height
		for range 2 {
			c.start(n)
			c.requireRefusing(n, before)
			c.cutPower(n)
			n.disk = vfs.NewCrashableMem()
		}
	})
}

func TestAfterALongerBlackoutTheNetworkGoesOnAtItsOperatorsWord(t *testing.T) {
	trustScene(t, 2, func(c *cluster, pass func(time.Duration)) {
		era := beacon.Era(c.nodes[0].State().Report.Era)
		c.cutPower(c.nodes[1])
		pass(0) // What was under way has ended.
		c.cutPower(c.nodes[0])
		pass(22)
		before := c.nodes[0].State().Finalized.Height
		c.start(c.nodes...)
		c.trustEra(era+1, c.nodes...) // The network has moved on, so this says nothing for the set that they know.
		c.requireRefusing(c.nodes[0], before)
		c.trustEra(era, c.nodes...)
		c.awaitSettling(c.nodes...)
	})
}

func TestANodeThatHearsAThirdThroughALongerStallKeepsItsTrust(t *testing.T) {
	trustScene(t, 2, func(c *cluster, pass func(time.Duration)) {
		era := beacon.Era(c.nodes[0].State().Report.Era)
		c.cutPower(c.nodes[1])
		for range 3 {
			pass(11)
		}
		c.cutPower(c.nodes[0])
		c.trustEra(era, c.nodes[1])
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
	})
}

func TestAClockThatWasAYearFastDoesNotEndANodesTrust(t *testing.T) {
	twoMachineScene(t, 3, 1, func(c *cluster, few, _ []*node, theirs, _ *machine) {
		c.cutPower(few...)
		theirs.boots.Add(1)
		theirs.stepped.Store(int64(365 * 24 * time.Hour))
		c.start(few...)
		time.Sleep(5 * time.Second)
		theirs.stepped.Store(0)
		c.awaitSettling(c.nodes...)
	})
}
