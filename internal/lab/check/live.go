package check

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const (
	waitMaxMs = 120_000
	// signingSlackMs allows for a transfer being signed a moment before its scheduled arrival.
	signingSlackMs = 1000
	// staleSlots is how long the consensus rules let a cut-off node go on: 8 slots, and the rest of the one it was cut off in.
	staleSlots = 9
	// payloadStaleMs is how long after a later block is final a payload may be called the head, with slots of up to 2 s.
	payloadStaleMs = 2000
	// quietBlocks is the 60 block times for which a mined head may be served, and a few for the node to notice.
	quietBlocks = 65
)

// checkLive: with a quorum, a payload is final within 3 epochs, and every transfer within 120 s from
// then on. Without one, nothing newly proposed is final.
func (r *run) checkLive(p *Promise) {
	if !p.require(r.terminalMs != 0, "no terminal block ever appeared") {
		return
	}
	r.checkSets(p)
	eras := r.eras()
	for _, span := range r.withQuorum(eras) {
		fromMs := max(span.fromMs, r.terminalMs)
		dueMs := fromMs + r.threeEpochsMs()
		resumedMs := r.firstFinalPayloadAfter(fromMs)
		if resumedMs > dueMs && dueMs > span.untilMs {
			continue // The quorum did not last long enough to owe anything.
		}
		if p.require(resumedMs <= dueMs, "there was a quorum from %s, and no new payload was final within 3 epochs", r.at(fromMs)) {
			r.checkWaits(p, interval{resumedMs, span.untilMs})
			r.checkStalls(p, interval{resumedMs, span.untilMs})
		}
	}
	for _, set := range eras {
		for _, span := range r.withoutQuorum(set) {
			// A fault takes a moment to reach all its targets, and to leave them.
			if proposedMs := max(span.fromMs+r.Setup.SlotMs, set.afterMs+1); proposedMs <= set.lastMs {
				seenMs := r.firstFinalPayloadAfter(proposedMs)
				p.require(seenMs > span.untilMs-r.Setup.SlotMs/4, "a new payload was final at %s, without a quorum since %s", r.at(seenMs), r.at(span.fromMs))
			}
		}
	}
}

// checkStalls requires that finality, once it has resumed, never stops again for 3 epochs.
func (r *run) checkStalls(p *Promise, finalizing interval) {
	for height, seenMs := range r.finalSeenMs {
		if seenMs < finalizing.fromMs || seenMs >= finalizing.untilMs {
			continue
		}
		nextMs := finalizing.untilMs
		if height+1 < len(r.finalSeenMs) {
			nextMs = min(nextMs, r.finalSeenMs[height+1])
		}
		// Nobody watches for finality once the chains are being read.
		p.require(min(nextMs, r.healedMs)-seenMs <= r.threeEpochsMs(), "with a quorum, nothing became final for 3 epochs after %s", r.at(seenMs))
	}
}

func (r *run) threeEpochsMs() int64 { return 3 * r.Setup.EpochSlots * r.Setup.SlotMs }

// firstFinalPayloadAfter is when a payload proposed at or after that time was first seen to be final.
func (r *run) firstFinalPayloadAfter(timeMs int64) int64 {
	height := slices.IndexFunc(r.chain, func(b *record.Block) bool { return b.Kind == "staked" && b.TimeMs >= timeMs })
	if height < 0 {
		return never
	}
	return r.finalSeenMs[height]
}

func (r *run) checkWaits(p *Promise, finalizing interval) {
	for i := range r.unusual {
		t := &r.unusual[i]
		dueMs := max(t.ArrivalMs, finalizing.fromMs) + waitMaxMs
		outcome := t.Outcome()
		switch {
		case t.Kind == record.Invalid, t.Kind == record.Dust:
		case outcome == nil || outcome.AtMs > dueMs:
			p.require(dueMs > finalizing.untilMs, "transfer %.8s, sent at %s, had no outcome by %s", t.ID, r.at(t.ArrivalMs), r.at(dueMs))
		case t.Kind == record.Ordinary && outcome.Reason == "expired":
			p.require(t.ExpiresAtMs+signingSlackMs < dueMs || t.ExpiresAtMs > finalizing.untilMs, "funded transfer %.8s, sent at %s with two minutes to live, expired", t.ID, r.at(t.ArrivalMs))
		default:
			p.Checked++
		}
	}
}

// checkLabelled: every read has its label, no upgraded node's head is staler than the rules allow,
// and every node catches up in the end.
func (r *run) checkLabelled(p *Promise) {
	for _, read := range r.Reads {
		p.require(read.Code != "unreadable" && (read.HTTP != 200 || read.Block.View == read.At && read.Block.Hash != ""),
			"node %d labelled a %s read %q", read.Node, read.At, read.Block.View)
	}
	for s := range r.sightings() {
		if s.isHead && !s.legacy {
			r.checkFresh(p, s)
			r.checkLeftBehind(p, s)
			r.checkMinedHead(p, s)
		}
	}

	r.checkNamedBlocks(p)
	r.checkSyncingHasACause(p)

	finalWhenHealed, _ := slices.BinarySearch(r.finalSeenMs, r.healedMs)
	for _, node := range r.Nodes {
		for _, s := range node.Statuses {
			if !s.Down {
				p.require(s.Syncing == (s.Head.Hash == "") && (s.Syncing || s.Head.View == "head"), "node %d had syncing %t and a head labelled %q at %s", node.Index, s.Syncing, s.Head.View, r.at(s.FromMs))
			}
		}
		last := lastView(node)
		leftBehind := last.Legacy && r.terminalMs != 0 && node.LacksOnlyTheHandoff()
		p.require(!last.Down && (!last.Syncing || leftBehind) && (last.Legacy || node.FinalizedCount >= finalWhenHealed),
			"node %d had not caught up at the end: down %t, syncing %t, %d of %d blocks final %s", node.Index, last.Down, last.Syncing, node.FinalizedCount, finalWhenHealed, cmp.Or(node.LastCause, node.ChainError))
	}
}

// checkSyncingHasACause: saying syncing is never a wrong answer, so a node could pass by saying nothing
// else. An upgraded one that no fault troubles, in a network with a quorum, must not say it for 3 epochs,
// unless it is [run.stillCatchingUp].
func (r *run) checkSyncingHasACause(p *Promise) {
	quorums := r.withQuorum(r.eras())
	for _, node := range r.Nodes {
		var sinceMs int64
		for _, s := range node.Statuses {
			if !s.Syncing || r.legacyAt(node.Index, s.FromMs) {
				sinceMs = 0
				continue
			}
			sinceMs = cmp.Or(sinceMs, s.FromMs)
			last := interval{s.LastAskedMs - r.threeEpochsMs(), s.LastAskedMs}
			hadQuorum := slices.ContainsFunc(quorums, func(q interval) bool { return q.fromMs <= last.fromMs && last.untilMs <= q.untilMs })
			hasCause := r.troubledDuring(node.Index, last) || r.stillCatchingUp(node, s.LastAskedMs)
			if !p.require(sinceMs > last.fromMs || !hadQuorum || hasCause,
				"node %d said syncing for the 3 epochs up to %s, with a quorum and no fault", node.Index, r.at(s.LastAskedMs)) {
				break
			}
		}
	}
}

// stillCatchingUp reports whether a node has not served the head since a fault on it ended, and is still within
// the time that the scenario allows for that. A snapshot of a large state can rightly take longer than 3 epochs.
func (r *run) stillCatchingUp(node record.Node, atMs int64) bool {
	return slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		if fromOutside(f) || !slices.Contains(f.Targets, node.Index) ||
			atMs < f.UntilMs || f.UntilMs+r.Setup.Expect.CatchUpTimeMs < atMs {
			return false
		}
		backMs, _ := r.firstHeadAfter(node, f.UntilMs)
		return atMs <= backMs
	})
}

// troubledDuring reports whether a fault struck a node in a span, or kept the head from it by striking others:
// a cut that left it with the lesser side or parted only engines, or before the handoff a fault on any miner.
// Attackers who hold no node are no excuse, since keeping a node from serving is just what they are after.
func (r *run) troubledDuring(node int, span interval) bool {
	mines := func(target int) bool { return r.Setup.Nodes[target].Miner }
	return slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		return span.overlaps(f) && !fromOutside(f) && (slices.Contains(f.Targets, node) ||
			f.Action == "partition" && (f.Part == "engine" || r.inMinority(f, node)) ||
			span.fromMs < r.terminalMs && slices.ContainsFunc(f.Targets, mines))
	})
}

// fromOutside reports whether a fault is attackers who hold no node.
func fromOutside(f record.Fault) bool {
	return f.Action == "strangers" || f.Action == "dust" || f.Action == "churn"
}

func checkLabelsOf(p *Promise, t *record.Transfer) {
	for _, a := range t.Answers {
		if a.Status != "" {
			p.require(wellLabelled(a), "node %d answered %s %s with final %t and the label %q", a.Node, a.Status, a.Reason, a.Final, a.Block.View)
		}
	}
}

func wellLabelled(a record.Answer) bool {
	switch a.Status + "/" + a.Reason {
	case "pending/":
		return !a.Final && a.Block.Hash == ""
	case "included/":
		return !a.Final && a.Block.View == "head"
	case "finalized/", "rejected/insufficient_funds", "rejected/deposit_declined", "rejected/bundle_declined":
		return a.Final && a.Block.View == "finalized"
	case "rejected/expired":
		return a.Final
	}
	return false
}

// checkFresh requires a head to extend whatever the network had finalized a while before.
func (r *run) checkFresh(p *Promise, s sighting) {
	allowedMs := r.allowedStaleMs(s)
	finalCount, _ := slices.BinarySearch(r.finalSeenMs, s.lastMs-allowedMs)
	if shared := r.sharedHeight(s.BlockRef); shared+1 < uint64(finalCount) {
		p.require(false, "node %d served block %d (%.8s) as head at %s, though block %d had been final since %s; it was %d ms old, and marked stale: %t",
			s.node, s.Height, s.Hash, r.at(s.lastMs), shared+1, r.at(r.finalSeenMs[shared+1]), s.lastMs-s.TimeMs, s.stale)
	} else {
		p.Checked++
	}
}

// allowedStaleMs is 2 s for a payload. A node to which every block comes late cannot tell that from a fast clock,
// and is held only to the head's greatest age. A mined head lasts for as long as the lease.
func (r *run) allowedStaleMs(s sighting) int64 {
	if head := r.blocks[s.Hash]; head != nil && head.Kind == "work" || head == nil && s.TimeMs <= r.terminalMs {
		return staleSlots * r.Setup.SlotMs
	}
	allowedMs := max(r.Setup.SlotMs, payloadStaleMs)
	if slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		slows := f.Action == "slow_engine" || f.Action == "loss" || f.Action == "clock_skew"
		return slows && slices.Contains(f.Targets, s.node) && interval{s.lastMs - 2*allowedMs, s.lastMs}.overlaps(f)
	}) {
		return 2 * allowedMs
	}
	return allowedMs
}

// checkLeftBehind is [run.checkFresh] for the blocks that nobody had finalized yet. It holds in a stall, and across any cut.
func (r *run) checkLeftBehind(p *Promise, s sighting) {
	next := r.sharedHeight(s.BlockRef) + 1
	if next >= uint64(len(r.chain)) {
		return
	}
	lacked, head := r.chain[next], r.blocks[s.Hash]
	if lacked.Kind == "work" && (head == nil || head.Kind == "work") {
		// A fork that is being mined cannot be told from the best. One that has stopped can, by a right clock.
		skewed := slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
			return f.Action == "clock_skew" && slices.Contains(f.Targets, s.node)
		})
		blockTimeMs := r.Setup.BlockTimeMs
		p.require(skewed || blockTimeMs == 0 || s.lastMs-max(s.TimeMs, lacked.TimeMs) <= quietBlocks*max(blockTimeMs, 1000),
			"node %d served mined block %d as head at %s, though block %d was mined at %s", s.node, s.Height, r.at(s.lastMs), next, r.at(lacked.TimeMs))
		return
	}
	// A quorum that returns may notarize a fork, and then choose another. That takes it a few rounds.
	allowedMs := 2 * staleSlots * r.Setup.SlotMs
	p.require(s.lastMs-lacked.TimeMs <= allowedMs || r.finalSeenMs[next]-s.lastMs <= allowedMs,
		"node %d served block %d (%.8s) as head at %s, without block %d of %s", s.node, s.Height, s.Hash, r.at(s.lastMs), next, r.at(lacked.TimeMs))
}

// checkMinedHead is [run.checkFresh] for the time before anything is final. Nothing bounds how stale a mined head
// may be on a node that is cut off, so this looks only for the gross case on one that is not.
func (r *run) checkMinedHead(p *Promise, s sighting) {
	const staleBlocks, staleMs = 100, 30_000
	later := s.Height + staleBlocks
	if later >= uint64(len(r.chain)) || r.chain[later].Kind != "work" {
		return
	}
	lately := interval{s.lastMs - staleMs, s.lastMs}
	cut := slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		return lately.overlaps(f) && (f.Action == "partition" || f.Action == "loss")
	})
	seenMs := r.chain[later].SeenMs
	p.require(cut || seenMs == 0 || seenMs > lately.fromMs,
		"node %d served mined block %d as head at %s, though others had served block %d at %s",
		s.node, s.Height, r.at(s.lastMs), later, r.at(seenMs))
}

// inMinority reports whether a node's side of a cut holds less than two thirds of the stake.
func (r *run) inMinority(cut record.Fault, node int) bool {
	var total, side uint64
	for i, setup := range r.Setup.Nodes {
		if total += setup.Stake; slices.Contains(cut.Targets, i) == slices.Contains(cut.Targets, node) {
			side += setup.Stake
		}
	}
	return 3*side < 2*total
}

// sharedHeight is the height at which a block's chain leaves the finalized one, as far as the record shows.
func (r *run) sharedHeight(ref record.BlockRef) uint64 {
	height, hash := ref.Height, ref.Hash
	for height > 0 && !r.onChain(height, hash) && r.blocks[hash] != nil {
		height, hash = height-1, r.blocks[hash].ParentHash
	}
	return height
}
