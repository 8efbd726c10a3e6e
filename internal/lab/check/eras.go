package check

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// era is a validator set, and the part of the run that was its own.
type era struct {
	stakes []uint64 // Of each node.
	others uint64   // The stake that no node holds, and so never votes.
	// It makes final the payloads that are timed after afterMs, and up to lastMs.
	afterMs, lastMs int64
	// openedMs is when it was first seen to have taken over. That can be long after afterMs, since the
	// set before must first make its own last block final.
	openedMs int64
}

func (r *run) eras() []era {
	eras := []era{{lastMs: never}}
	for _, node := range r.Setup.Nodes {
		eras[0].stakes = append(eras[0].stakes, node.Stake)
	}
	for last, e := range r.Eras {
		eras[last].lastMs = e.AfterMs
		openedMs := min(r.firstFinalPayloadAfter(e.AfterMs), r.firstSignatureIn(last+1))
		eras = append(eras, era{stakes: e.Stakes, others: e.Others, afterMs: e.AfterMs, lastMs: never, openedMs: openedMs})
	}
	return eras
}

// firstSignatureIn goes by the nodes whose clocks were left alone.
func (r *run) firstSignatureIn(era int) (firstMs int64) {
	firstMs = never
	for _, node := range r.Nodes {
		i := slices.IndexFunc(node.Signatures, func(s record.Signature) bool { return s.Era == uint64(era) })
		if i >= 0 && !r.suffered(node.Index, "clock_skew") {
			firstMs = min(firstMs, node.Signatures[i].TimeMs)
		}
	}
	return firstMs
}

func (r *run) suffered(node int, action string) bool {
	return slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return f.Action == action && slices.Contains(f.Targets, node) })
}

// checkSets keeps the nodes from changing the quorum that they are held to. No node's validator deposits or
// exits in a rehearsal, so a set can differ from the first only by cheats who have been slashed, and by
// strangers' keys for which the chain holds deposits.
func (r *run) checkSets(p *Promise) {
	for i, e := range r.Eras {
		p.require(e.Others <= r.deposited, "era %d has %d of stake that nobody deposited", i+1, e.Others-r.deposited)
		for node, stake := range e.Stakes {
			deposited := r.Setup.Nodes[node].Stake
			guilty := r.suffered(node, "equivocate") || 0 < e.Missing[node] && e.Missing[node] <= r.spoiledProposals(node)
			p.require(stake == deposited || stake < deposited && guilty,
				"node %d has %d of its stake of %d in era %d, for no offence", node, stake, deposited, i+1)
		}
	}
}

// spoiledProposals counts a node's invalid payloads. Each is one validator's second block for a slot,
// since the lab spoils a block that is already signed. The first comes to light if the node builds on it.
func (r *run) spoiledProposals(node int) (count int64) {
	for _, f := range r.Faults {
		for _, e := range f.Evidence {
			if f.Action == "invalid_payload" && e.Node == node {
				count += e.Count
			}
		}
	}
	return count
}
