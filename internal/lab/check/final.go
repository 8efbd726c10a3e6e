package check

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// checkFinal: all finalized answers lie on one chain, each receipt's block holds its transfer, and
// no node's finalized height falls.
func (r *run) checkFinal(p *Promise) {
	for height, block := range r.chain {
		p.require(block.Height == uint64(height) && (height == 0 || block.ParentHash == r.chain[height-1].Hash && block.TimeMs > r.chain[height-1].TimeMs),
			"finalized block %d does not follow its parent in hash, height and time", height)
	}
	r.checkFinalChains(p)
	r.checkHistoryIsKept(p)

	for s := range r.sightings() {
		if s.View != "finalized" {
			continue
		}
		// The network runs on while chains are read, so the very last answers may name later blocks.
		if !s.legacy && s.firstMs > r.healedMs && len(r.chain) > 0 && r.mayFollowChain(s) {
			continue
		}
		if s.legacy || !r.onChain(s.Height, s.Hash) || r.chain[s.Height].TimeMs != s.TimeMs {
			p.require(false, "node %d called block %d (%.8s) finalized at %s, and it is not on the finalized chain", s.node, s.Height, s.Hash, r.at(s.firstMs))
		} else {
			p.Checked += 1 + s.repeats
		}
	}

	for _, node := range r.Nodes {
		var highest uint64
		for _, s := range node.Statuses {
			if s.Finalized.Hash != "" {
				p.require(s.Finalized.Height >= highest, "node %d's finalized height fell from %d to %d at %s", node.Index, highest, s.Finalized.Height, r.at(s.FromMs))
				highest = max(highest, s.Finalized.Height)
			}
		}
	}
}

func (r *run) checkFinalAnswers(p *Promise, t *record.Transfer, held place) {
	for _, a := range t.Answers {
		if a.Final && a.Reason != "expired" {
			p.require(held.included && r.chain[held.height].Hash == a.Block.Hash && held.applied == (a.Status == "finalized"),
				"node %d said transfer %.8s was %s in block %d, which does not hold it so", a.Node, t.ID, a.Status, a.Block.Height)
		}
	}
}

// checkFinalChains compares what each node served at each finalized height, contents and all.
func (r *run) checkFinalChains(p *Promise) {
	var agreed []record.Link
	for _, node := range r.Nodes {
		for height, link := range node.Chain[:node.FinalizedCount] {
			if height == len(agreed) {
				agreed = append(agreed, link)
			}
			if link.Hash == "" {
				continue // Below a snapshot, the node has no history.
			}
			if agreed[height].Hash == "" {
				agreed[height] = link
			}
			if !p.require(link == agreed[height], "node %d's finalized block %d (%.8s) differs from another node's (%.8s)", node.Index, height, link.Hash, agreed[height].Hash) {
				break
			}
		}
	}
}

// checkHistoryIsKept: a node lacks finalized blocks, or fails to prove a transfer in one, only if it prunes or has
// jumped to a snapshot. A damaged store also excuses a receipt, since the block may be waiting to be fetched again.
func (r *run) checkHistoryIsKept(p *Promise) {
	for _, node := range r.Nodes {
		if node.TookSnapshot || r.Setup.Nodes[node.Index].Prunes {
			continue
		}
		p.require(node.FinalizedCount == 0 || node.Chain[0].Hash != "",
			"node %d has lost its oldest blocks, though it neither prunes nor took a snapshot", node.Index)
		refused := func(h record.Host) bool { return slices.Contains(h.NoReceiptFrom, node.Index) }
		p.require(!slices.ContainsFunc(r.Hosts, refused) || r.suffered(node.Index, "corrupt"),
			"node %d could not prove a final answer, though it neither prunes nor took a snapshot", node.Index)
	}
}

// checkOneTerminal: upgraded nodes settle on one block, which crosses the threshold, and none serves
// or mines a work child of a terminal block.
func (r *run) checkOneTerminal(p *Promise) {
	first := slices.IndexFunc(r.chain, func(b *record.Block) bool { return b.Kind == "staked" })
	if !p.require(first > 0, "no payload was ever finalized") {
		return
	}
	settled := r.chain[first-1]
	crosses, _ := r.crossing(settled)
	p.require(crosses, "the last work block, %d, has total work %d and does not cross the threshold %d", settled.Height, settled.TotalWork, r.Setup.Threshold)
	for _, b := range r.chain[first:] {
		p.require(b.Kind == "staked", "work block %d is finalized after the handoff", b.Height)
	}

	want := record.Terminal{Height: settled.Height, Hash: settled.Hash, Settled: true}
	for _, node := range r.Nodes {
		for _, s := range node.Statuses {
			if s.Terminal.Settled {
				p.require(s.Terminal == want, "node %d settled on terminal block %d (%.8s), not %d (%.8s)", node.Index, s.Terminal.Height, s.Terminal.Hash, want.Height, want.Hash)
			}
		}
		p.require(r.legacyAt(node.Index, r.endMs) || lastView(node).Terminal.Settled, "node %d never settled", node.Index)
	}

	for s := range r.sightings() {
		if block := r.blocks[s.Hash]; block != nil && !s.legacy {
			if _, shadow := r.crossing(block); shadow {
				p.require(false, "node %d served shadow block %d (%.8s) at %s", s.node, s.Height, s.Hash, r.at(s.firstMs))
			}
		}
	}
	for i := range r.Blocks {
		if _, shadow := r.crossing(&r.Blocks[i]); shadow {
			b := &r.Blocks[i]
			miner := slices.IndexFunc(r.Setup.Nodes, func(n record.NodeSetup) bool { return n.FeeAccount == b.FeeAccount })
			p.require(!b.ByUpgraded, "an upgraded node mined shadow block %d (%.8s)", b.Height, b.Hash)
			p.require(miner < 0 || r.legacyAt(miner, b.TimeMs), "upgraded node %d mined shadow block %d (%.8s)", miner, b.Height, b.Hash)
		}
	}
}

// checkNoDoubleVote: no honest validator signed two blocks in a turn, or two votes at one position
// for different blocks of which one is a finalize.
func (r *run) checkNoDoubleVote(p *Promise) {
	type position struct{ era, round uint64 }
	type turn struct {
		slot   uint64
		inSlot uint8
	}
	r.checkSignaturesWereLogged(p)
	for _, node := range r.Nodes {
		if r.everStruck(node.Index, func(f record.Fault) bool { return f.Action == "equivocate" }) {
			continue
		}
		proposed := map[turn]string{}
		voted := map[position][]record.Signature{}
		for _, s := range node.Signatures {
			switch s.Kind {
			case "block":
				earlier, again := proposed[turn{s.Slot, s.TurnInSlot}]
				p.require(!again || earlier == s.Block, "node %d proposed two blocks in one turn of slot %d", node.Index, s.Slot)
				proposed[turn{s.Slot, s.TurnInSlot}] = s.Block
			case "notarize", "finalize":
				at := position{s.Era, s.Round}
				conflict := slices.ContainsFunc(voted[at], func(e record.Signature) bool {
					return e.Block != s.Block && (e.Kind == "finalize" || s.Kind == "finalize")
				})
				p.require(!conflict, "node %d's %s of %.8s conflicts with an earlier vote in era %d, round %d", node.Index, s.Kind, s.Block, s.Era, s.Round)
				voted[at] = append(voted[at], s)
			}
		}
	}
}

// checkSignaturesWereLogged makes sure that the logs are worth reading. Whatever is final was signed
// by a quorum, and a node that nothing silenced has signed something.
func (r *run) checkSignaturesWereLogged(p *Promise) {
	var total, logged uint64
	for _, node := range r.Nodes {
		setup := r.Setup.Nodes[node.Index]
		if total += setup.Stake; len(node.Signatures) > 0 {
			logged += setup.Stake
		}
		silenced := r.everStruck(node.Index, func(f record.Fault) bool {
			return r.conductUnder(f) != sound || f.Action == "partition" || max(f.ByMs, -f.ByMs) > clockToleranceMs
		})
		p.require(setup.Validators == 0 || len(node.Signatures) > 0 || silenced,
			"node %d hosts validators and was never silenced, but logged no signature", node.Index)
	}
	if len(r.chain) > 0 {
		p.require(3*logged >= 2*total, "blocks are final, but under two thirds of the stake logged a signature")
	}
}

func (r *run) everStruck(node int, by func(record.Fault) bool) bool {
	return slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return slices.Contains(f.Targets, node) && by(f) })
}
