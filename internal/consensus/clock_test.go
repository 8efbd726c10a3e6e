//go:build slow

package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// machine is a clock that can be stepped, suspended or rebooted, under processes that come and go. Its time server is never stepped.
type machine struct {
	stepped, slept, boots atomic.Int64
	serverDown            atomic.Bool
}

func (m *machine) host(nodes ...*node) {
	booted := time.Now()
	for _, n := range nodes {
		n.config.Clock = clock.Skewed(func() time.Duration { return time.Duration(m.stepped.Load() + m.slept.Load()) })
		n.config.TimeSource = func(context.Context, network.TimeServer) (time.Time, error) {
			if m.serverDown.Load() {
				return time.Time{}, errors.New("no answer")
			}
			return time.Now().Add(time.Duration(m.slept.Load())), nil
		}
		n.config.Uptime = func() (string, time.Duration) {
			return fmt.Sprint("boot ", m.boots.Load()), time.Since(booted) + time.Duration(m.slept.Load())
		}
	}
}

func (c *cluster) awaitAskingToResume(nodes ...*node) {
	c.await("it asks for its operator", func(s engineState) bool {
		return strings.Contains(s.Report.Syncing.Text, "validator resume") && s.Choice.LeaseUntilMs == 0
	}, nodes...)
}

// vouchForClocks does what `validator resume` does.
func (c *cluster) vouchForClocks(nodes ...*node) {
	for _, n := range nodes {
		now := n.config.Clock.Read()
		c.must(n.config.Home.WriteAgreedClock(home.AgreedClock{Boot: n.config.Uptime.Boot(now.Wall), TimeMs: now.WallMs()}))
	}
}

func TestAQuorumThatRebootsAfterAJumpStillWaitsUntilItsClocksAreRight(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, 3), new(machine)
		m.host(c.nodes...)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		m.stepped.Store(int64(time.Minute))
		for range 2 {
			time.Sleep(90 * time.Second)
			c.cutPower(c.nodes...)
			m.boots.Add(1)
			c.start(c.nodes...)
		}
		time.Sleep(30 * time.Second)
		c.awaitAskingToResume(c.nodes...)
		m.stepped.Store(0)
		c.awaitSettling(c.nodes...)
	})
}

// Sleep stands for the days, as it is no jump.
func TestABlackoutOfWeeksEndsOnTheWordOfTimeServersOrOperators(t *testing.T) {
	for name, remedy := range map[string]func(*cluster, *machine){
		"the server is up":      nil,
		"the server comes back": func(_ *cluster, m *machine) { m.serverDown.Store(false) },
		"an operator vouches": func(c *cluster, _ *machine) {
			c.vouchForClocks(c.nodes[0])
			c.cutPower(c.nodes[0])
			c.start(c.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c, m := newCluster(t, 2), new(machine)
				m.host(c.nodes...)
				c.start(c.nodes...)
				c.awaitSettling(c.nodes...)
				c.cutPower(c.nodes...)
				m.slept.Store(int64(15 * 24 * time.Hour))
				m.boots.Add(1)
				m.serverDown.Store(remedy != nil)
				if c.start(c.nodes...); remedy != nil {
					c.awaitAskingToResume(c.nodes...)
					c.await("it reports its server", func(s engineState) bool {
						return s.Report.TimeServers != nil && *s.Report.TimeServers == rest.TimeServers{Named: 1}
					}, c.nodes...)
					remedy(c, m)
				}
				c.awaitSettling(c.nodes...)
			})
		})
	}
}

func TestTheTimeServersOfANewFileAreAskedAtOnce(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		file := c.file
		file.Format, file.TimeServers = network.Format2, []string{"127.0.0.2", "127.0.0.3"}
		kept, err := revisions.Open(c.nodes[0].config.Home)
		c.must(errors.Join(err, kept.SetInstalled(file.Revision())))
		time.Sleep(10 * time.Second)
		c.nodes[0].Change(func(s *engineState) {
			if got := *s.Report.TimeServers; got != (rest.TimeServers{Named: 3, Answered: 3}) {
				t.Errorf("it reports %+v", got)
			}
		})
	})
}

func TestNewHomesWithNoTimeServerLaunchAChainWhoseGenesisHasPassed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		for _, n := range c.nodes {
			n.config.Settings.Consensus.TimeServers = nil
		}
		time.Sleep(time.Minute)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
	})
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
		c.awaitAskingToResume(c.nodes...)

		c.vouchForClocks(c.nodes[:2]...)
		time.Sleep(time.Minute) // A node that is still running leaves that word alone.
		c.cutPower(c.nodes[:2]...)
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

func TestAValidatorReportsWithinAMinuteThatItsTimeServerHasDiedOrGoneWrong(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c, m := newCluster(t, 1), new(machine)
		m.host(c.nodes...)
		var wrongBy atomic.Int64
		source := c.nodes[0].config.TimeSource
		c.nodes[0].config.TimeSource = func(ctx context.Context, server network.TimeServer) (time.Time, error) {
			told, err := source(ctx, server)
			return told.Add(time.Duration(wrongBy.Load())), err
		}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		for _, step := range []struct {
			wrongBy    time.Duration
			down, good bool
		}{{down: true}, {good: true}, {wrongBy: -10 * time.Second}, {wrongBy: -time.Second, good: true}, {wrongBy: 10 * time.Second}} {
			m.serverDown.Store(step.down)
			wrongBy.Store(int64(step.wrongBy))
			time.Sleep(time.Minute + 3*time.Second)
			c.nodes[0].Change(func(s *engineState) {
				if got := *s.Report.TimeServers; got.MostAnswer() != step.good {
					t.Errorf("after %+v it reports %+v", step, got)
				}
			})
		}
	})
}
