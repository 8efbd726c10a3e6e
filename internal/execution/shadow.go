package execution

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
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

// mayBePastMissedPlan also covers a legacy node behind a cut, whose own chain reaches the threshold late or never. From the
// plan's last hour on, it needs an upgraded peer to say that it serves a mined head, which that does only under a lease.
func (n *node) mayBePastMissedPlan() bool {
	plan, head := n.revisions.MissedPlan(), n.chain.Head()
	near := !plan.TerminalHash.IsZero() || plan.Threshold != 0 && work.Within(&head, plan.Threshold, query.LeaseLeadMs, n.chain.Genesis().BlockTimeMs)
	vouches := func(p peers.Peer) bool { return !p.Legacy() && p.Serving && p.Head == p.LastWork }
	return n.pastMissedPlan() || near && n.chain.Settings() == nil && !slices.ContainsFunc(n.peers.All(), vouches)
}

// shadowed reports whether the node's blocks may be a shadow chain, and if so which peers say that they are on the real one.
func (n *node) shadowed() (_ bool, handedOff []p2p.PeerID) {
	if n.chain.Settings() != nil && n.chain.Status().Syncing.Cause != readiness.Plan {
		return false, nil
	}
	handedOff = n.peers.HandedOff()
	return len(handedOff) > 0 || n.pastMissedPlan(), handedOff
}

// isolatedAfter is as long as a node may take to notice any other cut.
const isolatedAfter = 16 * time.Second

// isolation is when the engine last had a way to a builder of blocks, and when it last served a payload as its head.
type isolation struct{ accompaniedAt, servedAt time.Time }

// noteIsolation is called every second. Blocks still come through the consensus process of an engine that is alone,
// and that process's peers also show that this is no network of one node.
func (n *node) noteIsolation(last *isolation) {
	if now := n.chain.Status(); now.Phase == handoff.PhaseStaked && now.Syncing.IsZero() {
		last.servedAt = time.Now()
	}
	// Unless payloads keep coming there may be no builder to reach, and any peer will do. A lease that lapses briefly is no stall.
	mayBeStalled := time.Since(last.servedAt) > isolatedAfter/4
	hasPath := n.peers.Route.Update(mayBeStalled || n.engine.BuiltWithin(isolatedAfter)) && len(n.peers.All()) > 0
	if contact := n.engine.Contact(); hasPath || contact == nil || contact.Report.Peers == 0 || n.makesEveryBlock(&contact.Report) {
		last.accompaniedAt = time.Now()
	}
	n.isolated.Store(time.Since(last.accompaniedAt) >= isolatedAfter)
}

// makesEveryBlock reports whether the node runs all the validators, so that it needs no peer to take a transfer to one.
// With a signer it may be the standby.
func (n *node) makesEveryBlock(report *engineapi.Report) bool {
	return n.Settings.Signer.Listen == "" && hasEveryKey(report) && report.NotFinalizing == ""
}

func hasEveryKey(report *engineapi.Report) bool {
	return report.ActiveKeys > 0 && report.ActiveKeys == report.Validators
}

// hasOtherNodes is false of a node that has no peers and all the validators. To have no peers is not enough, since it may be cut off.
func (n *node) hasOtherNodes() bool {
	contact := n.engine.Contact()
	return contact == nil || !hasEveryKey(&contact.Report) || len(n.host.Peers()) > 0
}

// possibleHolders leaves out the peers on the old rules once mining has ended. They would put a transfer into a shadow block, and forget it.
func (n *node) possibleHolders() (ids []p2p.PeerID) {
	miningEnded := n.chain.Head().Kind == ledger.KindStaked || n.pastMissedPlan()
	for _, peer := range n.peers.All() {
		if !miningEnded || !peer.Legacy() {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// whyStranded returns why a transfer has no way to the real chain: the engine has no peers that lead there, or is on the old rules
// among others that are. No peer's word is enough for that.
func (n *node) whyStranded() readiness.Reason {
	if n.isolated.Load() {
		remedy := "check the firewall for the engine's port, and engine.p2p in the settings"
		if n.copyOfHome() != nil {
			remedy = "its peers take another running node for it, which has the same peer id"
		}
		if len(n.peers.All()) > 0 {
			return readiness.Peers.Because("none of its engine's peers has a path to an engine that builds blocks, so it can pass no transfer on: " + remedy)
		}
		return readiness.Peers.Because("its engine has no peers, though its consensus process has, so it can pass no transfer on: " + remedy)
	}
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
