package check

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sort"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const turnsPerSlot = 8

// checkExpiries is the rest of the promise `outcome`: a transfer is called expired only once no block can hold it.
//
// Such an answer names no block, so the record must show that the first block after the expiry was final by then.
// Some node must have called that block final within a slot of the answer, and the one that answered may name no earlier
// block after that slot. The lab may have polled too late to see it. Then the validators' signature logs must show that
// the block was final, and the node may name no earlier block at any time after its answer.
func (r *run) checkExpiries(p *Promise) {
	signedMs := r.finalSignedMs()
	for _, t := range r.unusual {
		height := r.heightAfter(t.ExpiresAtMs)
		for _, a := range t.Answers {
			if t.Kind == record.Dust || !a.Final || a.Reason != "expired" {
				continue
			}
			var flaw string
			soonMs := a.AtMs + r.Setup.SlotMs
			seen := height < len(r.chain) && r.finalSeenMs[height] <= soonMs
			switch {
			case r.places[idDigest(t.ID)].included:
				flaw = "it was included"
			case height == len(r.chain) || !seen && signedMs[height] > a.AtMs:
				flaw = "finalized time had not passed it"
			case r.finalTimeToldAfter(a.Node, soonMs) <= t.ExpiresAtMs, !seen && r.finalTimeToldAfter(a.Node, a.AtMs) <= t.ExpiresAtMs:
				flaw = "its own finalized block was still short of that"
			}
			p.require(flaw == "", "node %d called transfer %.8s expired at %s, but %s", a.Node, t.ID, r.at(a.AtMs), flaw)
		}
	}
}

// heightAfter is that of the chain's first block with a later time, or the chain's length if it has none.
func (r *run) heightAfter(timeMs int64) int {
	return sort.Search(len(r.chain), func(height int) bool { return r.chain[height].TimeMs > timeMs })
}

// finalTimeToldAfter is the time of the first finalized block that a node's status named when asked after atMs, or never.
func (r *run) finalTimeToldAfter(node int, atMs int64) int64 {
	i, found := slices.BinarySearchFunc(r.Nodes, node, func(n record.Node, index int) int { return cmp.Compare(n.Index, index) })
	if !found {
		return never
	}
	statuses := r.Nodes[i].Statuses
	first := sort.Search(len(statuses), func(j int) bool { return statuses[j].LastAskedMs > atMs })
	for _, s := range statuses[first:] {
		if s.Finalized.Hash != "" {
			return s.Finalized.TimeMs
		}
	}
	return never
}

// finalSignedMs has, for each height, when a quorum is known to have signed to finalize that block or a later one.
func (r *run) finalSignedMs() []int64 {
	signedMs := slices.Repeat([]int64{never}, len(r.chain))
	var file struct {
		Handoff struct {
			Beacon struct {
				TimeMs int64 `json:"time_ms"`
			}
		}
	}
	if json.Unmarshal(r.Setup.Network, &file) != nil {
		return signedMs
	}
	eras := r.eras()
	votes, turns := r.finalizeVotes()
	for block, votedMs := range votes {
		// A payload bears the time at which its turn began.
		timeMs := file.Handoff.Beacon.TimeMs + (int64(block.slot)*turnsPerSlot+turns[block.hash])*r.Setup.SlotMs/turnsPerSlot
		// Votes before the first payload make no mined block final.
		if height := r.heightAfter(timeMs) - 1; height >= 0 && r.chain[height].Kind == "staked" && block.era < uint64(len(eras)) {
			signedMs[height] = min(signedMs[height], eras[block.era].quorumMs(votedMs))
		}
	}
	for height := len(signedMs) - 2; height >= 0; height-- {
		signedMs[height] = min(signedMs[height], signedMs[height+1])
	}
	return signedMs
}

// beaconBlock is what a vote is for.
type beaconBlock struct {
	era, round, slot uint64
	hash             string
}

// finalizeVotes has when each node first voted to finalize each block, and each block's turn within its slot.
// It leaves out the votes of nodes whose clocks were skewed.
func (r *run) finalizeVotes() (votes map[beaconBlock]map[int]int64, turns map[string]int64) {
	votes, turns = map[beaconBlock]map[int]int64{}, map[string]int64{}
	for _, node := range r.Nodes {
		skewed := r.suffered(node.Index, "clock_skew")
		for _, s := range node.Signatures {
			if s.Kind == "block" {
				turns[s.Block] = int64(s.TurnInSlot)
			} else if s.Kind == "finalize" && !skewed {
				block := beaconBlock{s.Era, s.Round, s.Slot, s.Block}
				if votes[block] == nil {
					votes[block] = map[int]int64{}
				}
				votes[block][node.Index] = cmp.Or(votes[block][node.Index], s.TimeMs)
			}
		}
	}
	return votes, turns
}

// quorumMs is when two thirds of the set's stake had voted, or never. It takes the time of each node's vote.
func (e era) quorumMs(votedMs map[int]int64) int64 {
	total, voted := e.others, uint64(0)
	for _, stake := range e.stakes {
		total += stake
	}
	for _, node := range slices.SortedFunc(maps.Keys(votedMs), func(a, b int) int { return cmp.Compare(votedMs[a], votedMs[b]) }) {
		if voted += e.stakes[node]; 3*voted >= 2*total {
			return votedMs[node]
		}
	}
	return never
}
