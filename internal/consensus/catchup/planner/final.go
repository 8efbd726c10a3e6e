package planner

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
)

// A node with a gap holds a finalization, so it knows that the blocks it lacks exist, and that they are the same
// at every honest peer. It fetches those in a pursuit that has no lead. No peer's claim sets its start, its end or its
// route, and so no liar has a turn to drag out. If it fails, claims take their turns as they do at other times.

// staleBlocks is about how many become final between two statuses of one peer.
const staleBlocks = 16

// wantsFinal reports whether the finalized chain should be pursued. That is tried once from each finalized block.
func (p *Planner) wantsFinal(v View) bool {
	from := v.Finalized.Header.Height + 1
	return v.Gap.Rounds > 0 && v.Gap.Rounds <= checkpointGap && v.TrustedHeight == 0 && !v.Retired && from != p.finalPursuedFrom &&
		len(p.finalSources(NewFinalPull(v), from)) > 0
}

// NewFinalPull begins above the finalized block, and has no lead.
func NewFinalPull(v View) *Pull {
	pull := newPull(v.Finalized.Header.Height + 1)
	pull.blockBytes = v.BlockBytes
	pull.Review(v)
	return pull
}

// IsFinal reports whether a pull is of the finalized chain.
func (pull *Pull) IsFinal() bool { return pull.lead == nil }

// finalSources lists who may be asked for a range. Statuses age, so any peer that was ahead may have it by now.
// But those that were far short of it, or were catching up themselves as after a shared outage, are unlikely to.
func (p *Planner) finalSources(pull *Pull, from uint64) (sources []fetch.Source) {
	for _, c := range p.pick(func(c *Claim) bool { return p.serves(pull, c, from) && c.Status.FinalizedHeight >= pull.first }) {
		odds := fetch.Likely
		if c.Peer == pull.dissenter {
			odds = fetch.Named
		} else if height := c.Status.FinalizedHeight; height+staleBlocks < from || height < from && !c.Status.Vouches {
			odds = fetch.Unlikely
		}
		sources = append(sources, p.source(c, odds))
	}
	return sources
}

// setBack follows an answer that a pull with no lead could not use. If it did not fit onto a finalized block, its sender
// is at fault. Otherwise it may be the blocks under it that are false, so the sender is asked for those too. To leave out
// both senders would not do, since one liar could then be rid of the only honest peer.
func (pull *Pull) setBack(taken Taken) {
	sender := taken.Source.Peer
	if taken.Err != nil && taken.FinalizedHeight+1 < pull.next && !slices.Contains(pull.dissented, sender) {
		pull.dissented = append(pull.dissented, sender)
		pull.dissenter, pull.dissentsAbove, pull.next = sender, taken.FinalizedHeight, taken.FinalizedHeight+1
	} else {
		pull.shunned = append(pull.shunned, sender)
	}
	pull.unordered = pull.next
}
