//go:build e2e

package upgrade

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

// This source leaves a large block's transfers in its engine, and the last release asks the consensus process for them.
// Half of the stake runs each, so no such block is final unless both programs have filled it.
func TestLargeBlocksPassBetweenTheLastReleaseAndNodesThatBlindThem(t *testing.T) {
	s := newShell(t)
	played := s.scenario()
	played.Loads = played.Loads[:2]
	played.Loads[1].From, played.Loads[1].Rate = scenario.Time{Anchor: scenario.Terminal}, 600 // A block comes every 250 ms.
	const unreleased = 3
	s.rehearse(rehearse.Options{Scenario: played, Release: filepath.Dir(s.second), Unreleased: unreleased, Meanwhile: func(live *rehearse.Live) {
		r, nodes := &rollout{shell: s, Live: live}, live.Plan.Upgraded()
		current, released := nodes[:unreleased], nodes[unreleased:]
		r.awaitLargeBlockOf(current)
		r.awaitLargeBlockOf(released)

		restart := r.upgrade(released[0], r.second, syscall.SIGTERM)
		for range 3 {
			r.awaitLargeBlockOf(current)
		}
		restart()
		r.awaitFinalBlockOf(released[:1])
	}})
}

func (r *rollout) awaitLargeBlockOf(nodes []int) {
	r.Helper()
	const blocksMax = 100
	for range blocksMax {
		if len(r.awaitFinalBlockOf(nodes).Transfers) > compactblock.WholeMax {
			return
		}
	}
	r.Fatalf("nodes %v made no large block", nodes)
}
