//go:build slow

package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// twoMachineScene has a settled network, of which the first few nodes are on one machine and the rest on another.
func twoMachineScene(t *testing.T, size, apart int, play func(c *cluster, few, rest []*node, theirs, m *machine)) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		c, theirs, m := newCluster(t, size), new(machine), new(machine)
		theirs.host(c.nodes[:apart]...)
		m.host(c.nodes[apart:]...)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		time.Sleep(8 * slotMs * time.Millisecond) // Every host's record has spread.
		play(c, c.nodes[:apart], c.nodes[apart:], theirs, m)
	})
}

func (c *cluster) requireNothingFinalAhead() {
	for i, n := range c.nodes {
		n.Change(func(s *engineState) {
			if ahead := time.Until(time.UnixMilli(int64(s.Payloads[s.Finalized.Hash].TimeMs))); ahead > 0 {
				c.Errorf("node %d has finalized a block %v ahead of time", i, ahead)
			}
		})
	}
}

func TestAQuorumOnOneFastClockFinalizesNothing(t *testing.T) {
	for _, s := range []struct {
		size, right int
		fast        time.Duration
		reboot      bool
	}{{4, 0, time.Minute, true}, {4, 1, time.Minute, true}, {4, 1, 6 * time.Second, false}, {34, 4, time.Hour, true}} {
		t.Run(fmt.Sprintf("%d of %d, %v", s.right, s.size, s.fast), func(t *testing.T) {
			twoMachineScene(t, s.size, s.right, func(c *cluster, _, rest []*node, _, m *machine) {
				if s.reboot {
					c.cutPower(rest...)
					m.boots.Add(1)
				}
				if m.stepped.Store(int64(s.fast)); s.reboot {
					c.start(rest...)
				}
				time.Sleep(10 * time.Second)
				c.requireNothingFinalAhead()
				c.awaitAskingToResume(rest...)
				m.stepped.Store(0)
				c.awaitSettling(c.nodes...)
			})
		})
	}
}

// One stays up, on a clock that is wrong. The rest were off for an hour, and their clocks are right.
func TestAValidatorWithAWrongClockDoesNotHoldUpAMassReboot(t *testing.T) {
	twoMachineScene(t, 4, 1, func(c *cluster, _, rest []*node, _, m *machine) {
		c.cutPower(rest...)
		m.boots.Add(1)
		m.slept.Store(int64(time.Hour))
		c.start(rest...)
		c.awaitSettling(rest...)
	})
}

// A machine with no battery goes on from the time at which it went off, which is no older than the last certificate.
func TestStakeThatRebootsWithASlowClockDoesNotProlongABlackout(t *testing.T) {
	twoMachineScene(t, 4, 1, func(c *cluster, few, rest []*node, theirs, m *machine) {
		c.cutPower(c.nodes...)
		theirs.boots.Add(1)
		m.boots.Add(1)
		m.slept.Store(int64(time.Hour))
		c.start(few...)
		time.Sleep(20 * time.Second)
		c.start(rest...)
		c.awaitSettling(rest...)
	})
}
