package execution

import (
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/readiness"
)

// pastMissedPlan reports whether the newest signed file has ended mining at or below the head, under a plan that is not installed.
func (n *node) pastMissedPlan() bool {
	plan := n.revisions.MissedPlan()
	if plan.TerminalHash.IsZero() {
		return plan.Threshold != 0 && n.chain.Head().TotalWork >= plan.Threshold
	}
	now := n.chain.Now()
	defer now.Close()
	terminal := now.Record(plan.TerminalHash)
	return terminal != nil && now.IsCanonical(terminal)
}

// shadowed reports whether the node's blocks may be a shadow chain, and if so which peers say that they are on the real one.
func (n *node) shadowed() (_ bool, handedOff []p2p.PeerID) {
	if n.chain.Settings() != nil && n.chain.Status().Syncing.Cause != readiness.Plan {
		return false, nil
	}
	handedOff = n.peers.HandedOff()
	return len(handedOff) > 0 || n.pastMissedPlan(), handedOff
}

// whyStranded returns why a node on the old rules has no way to the real chain for a transfer. No peer's word is enough for that.
func (n *node) whyStranded() readiness.Reason {
	if n.chain.Settings() != nil || !n.pastMissedPlan() || len(n.peers.Census().Differing) > 0 {
		return readiness.Reason{}
	}
	return readiness.Plan.Because("it is on the old rules, a signed network file has ended mining, and it has no upgraded " +
		"peer to pass a transfer to: use another node, and install that file on this one")
}

// behind reports whether the blocks that the node lacks have probably taken what peers offer. One that has the last mined
// block, and only waits for its consensus process, is not: the first payloads may be built from its mempool.
func (n *node) behind() bool {
	now := n.chain.Status()
	return n.syncer.Fetching() || !now.ServesFinal && now.Phase != handoff.PhaseHandoff
}
