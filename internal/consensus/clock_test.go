//go:build slow

package consensus_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// machine is a clock that can be stepped, or suspended, under processes that come and go.
type machine struct{ stepped, slept atomic.Int64 }

func (m *machine) host(nodes ...*node) {
	booted := time.Now()
	for _, n := range nodes {
		n.config.Clock = clock.Skewed(func() time.Duration { return time.Duration(m.stepped.Load() + m.slept.Load()) })
		n.config.Uptime = func() (string, time.Duration) { return "one boot", time.Since(booted) + time.Duration(m.slept.Load()) }
	}
}

func TestAQuorumThatRestartsAfterAJumpWaitsUntilOverAThirdIsVouchedFor(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, 3), new(machine)
		m.host(c.nodes...)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes...)
		m.stepped.Store(int64(time.Minute))
		c.start(c.nodes...)
		time.Sleep(2 * time.Minute)
		c.await("it asks for its operator", func(s engineState) bool {
			return strings.Contains(s.Report.Syncing.Text, "validator resume") && s.Choice.LeaseUntilMs == 0
		}, c.nodes...)

		c.cutPower(c.nodes[:2]...)
		for _, n := range c.nodes[:2] {
			now := n.config.Clock.Read()
			c.must(n.config.Home.WriteAgreedClock(home.AgreedClock{Boot: n.config.Uptime.Boot(now.Wall), TimeMs: now.WallMs()}))
		}
		c.start(c.nodes[:2]...)
		c.awaitSettling(c.nodes...)

		// The third has followed, and knows that after a restart.
		c.cutPower(c.nodes...)
		c.start(c.nodes[1:]...)
		c.awaitSettling(c.nodes[1:]...)
	})
}

func TestAQuorumThatWasSetBackKnowsTheRightTimeAgainAfterARestart(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, 3), new(machine)
		m.host(c.nodes...)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		m.stepped.Store(int64(-time.Minute))
		time.Sleep(time.Minute)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes...)
		m.stepped.Store(0)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
	})
}

func TestANetworkOnOneMachineGoesOnByItselfWhenThatWakes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, 3), new(machine)
		m.host(c.nodes...)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		m.slept.Store(int64(time.Hour))
		time.Sleep(2 * time.Second) // What was under way has ended.
		c.awaitSettling(c.nodes...)
	})
}
