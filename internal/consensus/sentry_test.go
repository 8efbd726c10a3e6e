//go:build slow && !race

// Three dozen nodes need the virtual clock, and half a minute.

package consensus_test

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Among over 32 hosts votes go only to aggregators, which a validator that hid behind an ordinary node could not reach.
func TestAValidatorThatOnlyItsSignersNodesCanReachIsCountedThroughAggregators(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const hosts = 36
		c := newCluster(t, hosts)
		c.file.Handoff.Beacon.SlotMs = 2000
		c.configure(*c.file.Handoff, c.nodes...)
		config, witness := c.nodes[0].config, c.nodes[1]
		c.start(c.nodes[1:]...)
		c.await("the hidden one is absent", func(s engineState) bool { return s.Report.Latency.Absent.Validators == 1 }, witness)
		fronts := []*node{c.front(&config), c.front(&config)}
		c.startSigner(config)
		c.await("all are counted", func(s engineState) bool { return s.Report.OnlineStake == hosts }, witness)
		for _, n := range fronts {
			c.awaitReady(fronts...)
			n.Change(func(s *engineState) { s.Down = true })
			time.Sleep(20 * time.Second) // Twice as long as makes a validator absent.
			if absent := witness.State().Report.Latency.Absent; absent.Validators > 0 {
				t.Errorf("with one of its nodes down: %+v", absent)
			}
			n.Change(func(s *engineState) { s.Down = false })
		}
	})
}
