package rehearse

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// arm gives the nodes a threshold, for a chain that now has so much work. If a fault is to postpone the handoff,
// they get an earlier one first, and the run's own waits in the next revision of the file.
func (r *run) arm(totalWork ledger.Work) error {
	after := r.plan.Network.HandoffAfter.Duration
	threshold := r.plan.Mining.Threshold(totalWork, after)
	i := slices.IndexFunc(r.plan.Faults, func(f scenario.Fault) bool { return f.Action.Postpones() })
	if i < 0 {
		r.file.Handoff.Threshold = threshold
		return r.publishNetwork()
	}
	earlier := min(r.plan.Mining.Threshold(totalWork, after-r.plan.Faults[i].By.Duration), threshold-1)
	r.file.Handoff.Threshold = earlier
	if err := r.publishNetwork(); err != nil {
		return err
	}
	r.file.AddEarlierPlan(network.Plan{Threshold: earlier})
	r.file.Handoff.Threshold, r.postponed = threshold, true
	return r.reviseNetwork()
}

// awaitArmed keeps the record from beginning before the upgraded nodes have read their threshold. On a busy disk that
// can take seconds, in which they may mine past it, and that would be held against them.
// [Options.Meanwhile] is not kept waiting, since it may take the file away before a node has read it.
func (r *run) awaitArmed(ctx context.Context) error {
	if r.Meanwhile != nil {
		return nil
	}
	deadline := time.Now().Add(startWithin)
	for _, n := range r.nodes {
		for !n.Legacy && !r.client.Status(ctx, n.Index).Armed {
			if time.Now().After(deadline) {
				return fmt.Errorf("node %d did not take the threshold in %v; see %s", n.Index, startWithin, n.engine.logPath)
			}
			if !await.Sleep(ctx, statusInterval/4) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// postpone gives the postponement to all upgraded nodes but the targets. Once ctx has ended it gives it to those too,
// unless their operators are asleep. They must then have taken it from their peers.
func (f *fault) postpone(ctx context.Context) {
	give := func(n *node) {
		if err := home.WriteFile(n.home.NetworkFile(), f.fileText, 0o644); err != nil {
			f.problem("node %d could not be given the postponement: %v", n.Index, err)
		}
	}
	var targets []*node
	for _, n := range f.nodes {
		switch {
		case n.Legacy:
		case slices.Contains(f.targets, n.Index):
			targets = append(targets, n)
		default:
			give(n)
		}
	}
	<-ctx.Done()
	for _, n := range targets {
		if f.Action == scenario.Postpone {
			give(n)
			f.bit(n.Index, "postponements that came late", 1)
		} else if installed, err := revisions.ReadInstalled(n.home); err != nil || installed.Notice().Sequence != f.file.Sequence {
			f.problem("node %d has not followed the postponement by itself", n.Index)
		} else {
			f.bit(n.Index, "postponements that a node followed by itself", 1)
		}
	}
}

// isTargetOf reports whether a fault with that action is aimed at a node from the outset.
func (r *run) isTargetOf(action scenario.Action, node int) bool {
	i := slices.IndexFunc(r.plan.Faults, func(f scenario.Fault) bool { return f.Action == action })
	return i >= 0 && slices.Contains(r.plan.Targets[i], node)
}
