package check

import (
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// fetchWithinMs is how long the lab goes on asking a node for a block that it has named,
// not counting any time for which the node says syncing or busy.
const fetchWithinMs = 10_000

// checkNamedBlocks requires every block that a node names to exist, and to be what the node said of it.
//
// The lab asks for each block as soon as it is named. Only a fault that strikes the node in that moment,
// or the end of the run, excuses one that it never got. Hosts without clients do not fetch heads, so on
// many hosts a head that only a status named may be missing too.
func (r *run) checkNamedBlocks(p *Promise) {
	for s := range r.sightings() {
		switch block := r.blocks[s.Hash]; {
		case block != nil:
			p.Checked += s.repeats
			p.require(block.Height == s.Height && block.TimeMs == s.TimeMs,
				"node %d gave block %.8s the height %d and the time %d, which are not its own", s.node, s.Hash, s.Height, s.TimeMs)
		case s.polled && len(r.Hosts) > 1:
		default:
			p.require(r.struckDuring(s.node, interval{s.firstMs, s.lastMs + fetchWithinMs}) || r.plausiblyLast(s),
				"node %d named block %d (%.8s) at %s, and no node had it", s.node, s.Height, s.Hash, r.at(s.firstMs))
		}
	}
}

// plausiblyLast reports whether a block may have been made as the run ended, too late to be fetched.
func (r *run) plausiblyLast(s sighting) bool {
	if len(r.chain) == 0 || s.firstMs+fetchWithinMs < r.endMs {
		return false
	}
	return s.legacy || r.mayFollowChain(s)
}

// mayFollowChain reports whether a block could extend the finalized chain as it was read: it is not
// dated ahead of its sighting, and the blocks up to it are no closer together than any can be.
func (r *run) mayFollowChain(s sighting) bool {
	last := r.chain[len(r.chain)-1]
	const blocksPerSlotMax = 8
	return s.Height > last.Height && s.TimeMs <= s.firstMs+r.Setup.SlotMs &&
		int64(s.Height-last.Height)*r.Setup.SlotMs <= (s.TimeMs-last.TimeMs)*blocksPerSlotMax
}

// struckDuring reports whether any fault was on a node at some time in a span.
func (r *run) struckDuring(node int, span interval) bool {
	return r.everStruck(node, span.overlaps)
}

func (span interval) overlaps(f record.Fault) bool {
	return f.FromMs != 0 && f.FromMs <= span.untilMs && (f.UntilMs == 0 || span.fromMs <= f.UntilMs)
}
