package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// loseEveryEngine empties all the engines at once, and reports whether the consensus stores could not fill them again.
func (c *cluster) loseEveryEngine() error {
	c.start(c.nodes...)
	for range 4 {
		c.awaitSettling(c.nodes...)
	}
	c.cutPower(c.nodes...)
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
