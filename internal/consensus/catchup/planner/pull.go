package planner

import (
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Ranges in flight hide the round trips of a long link behind the checking of earlier ones. On a
	// narrow link they only share it, so there are no more than arrive within half of their timeout.
	rangesInFlightMin   = 2
	rangesInFlightFirst = 8
	rangesInFlightMax   = 12
	// rangeBytes is the size aimed at for one answer, and rangeFirst the count before any size is known.
	// A new stream carries 256 KiB in a round trip. On a long link a larger answer would take so many that
	// the link would pass for a narrow one. Two blocks of the peak are about that size.
	rangeBytes = 240 << 10
	rangeFirst = 2
	// RefetchedMax is how many blocks are worth fetching twice, rather than a round trip to find a fork more exactly.
	RefetchedMax = 8
)

// ErrLacks is the failure of a peer that does not have what it was asked for.
var ErrLacks = errors.New("the peer lacks the blocks")

// ForkSpan returns the heights between which the first block to fetch from a peer lies. Try the highest first.
func (p *Planner) ForkSpan(v View, status *peers.Status) (lowest, highest uint64) {
	lowest = v.Finalized.Header.Height + 1
	highest = max(min(v.TopHeight+1, status.HeadHeight), lowest)
	// If we lack the landmark, the chains part near the finalized block, and two round trips would only show that.
	if !status.Landmark.IsZero() && status.FinalizedHeight+core.LandmarkDistance < highest && !p.config.Stored(status.Landmark) {
		return lowest, lowest
	}
	return lowest, highest
}

// A Pull is one pass up the lead's chain. Ranges are imported in order, while later ones are on their way.
type Pull struct {
	// LeadOnly has nobody else asked.
	LeadOnly bool

	lead Claim
	// helped says that another peer's range has been imported.
	helped bool
	// next is the first height not yet imported, and unordered the first not yet asked for.
	next, unordered uint64
	size            int // Blocks to ask for at once.
	inFlight        int // Ranges to ask for at once.
	inFlightMin     int
	ordered         []Order
	// shunned have let this pass down, and are not asked again.
	shunned []p2p.PeerID
	// slow were slow with their last range. Ranges are imported in order, so one that is dripped holds up all. But it
	// may be our own link that is slow, so they are only asked after the other chosen peers.
	slow map[p2p.PeerID]bool
	// doubted have sent what could not be taken. The lead is asked next: if it does better they were at
	// fault, and if not it is our chain that differs.
	doubted []Claim
}

// NewPull begins at a height.
func NewPull(lead Claim, from uint64) *Pull {
	return &Pull{
		lead: lead, next: from, unordered: from, slow: map[p2p.PeerID]bool{},
		size: rangeFirst, inFlight: rangesInFlightFirst, inFlightMin: rangesInFlightMin,
	}
}

// Narrow has a pull begin with one block at a time, and go back to one range at a time while answers are slow.
func (pull *Pull) Narrow() { pull.size, pull.inFlight, pull.inFlightMin = 1, 1, 1 }

// Done reports whether the pull has reached the head that the lead claimed.
func (pull *Pull) Done() bool { return pull.next > pull.lead.Status.HeadHeight }

// Helped returns the first height not yet imported, and whether any before it came from another peer than the lead.
func (pull *Pull) Helped() (next uint64, helped bool) { return pull.next, pull.helped }

// An Order is a range to ask for, from each of some peers in turn.
type Order struct {
	From    uint64
	Count   int
	Sources []p2p.PeerID
	// Alone says that the line has room for only one answer, so the sources are asked strictly in turn.
	Alone bool
}

// Orders returns the further ranges to ask for now.
func (p *Planner) Orders(pull *Pull) []Order {
	before := len(pull.ordered)
	for last := pull.lead.Status.HeadHeight; len(pull.ordered) < pull.inFlight && pull.unordered <= last; {
		count := min(uint64(pull.size), last-pull.unordered+1)
		pull.ordered = append(pull.ordered, Order{
			From: pull.unordered, Count: int(count), Sources: p.sources(pull, count), Alone: pull.inFlight == 1,
		})
		pull.unordered += count
	}
	return pull.ordered[before:]
}

// sources lists whom to ask for the next range: two of those that must have the lead's blocks at those
// heights, then the lead, then anyone with blocks that high, in case the lead is only stalling. But a peer whose head we
// hold has nothing to add, and after a cut it would answer with our own chain.
//
// Where they are asked in turn, each silent one costs a whole timeout. So a chosen peer that has failed, and not
// succeeded since, waits for its own turn to lead. A caller does not, since chosen liars can keep that turn from it.
func (p *Planner) sources(pull *Pull, count uint64) (order []p2p.PeerID) {
	if pull.LeadOnly {
		return listAfter(nil, &pull.lead)
	}
	from := pull.unordered
	able := p.pick(func(c *Claim) bool {
		if pull.inFlight == 1 && isChosen(c) && p.rests.Contains(c.origin) {
			return false
		}
		return p.able(c) && c.Status.OldestHeight <= from && from <= c.Status.HeadHeight &&
			!slices.Contains(pull.shunned, c.Peer) && !p.config.Stored(c.Status.Head)
	})
	quick := slices.DeleteFunc(slices.Clone(able), func(c *Claim) bool { return !isChosen(c) || pull.slow[c.Peer] })
	able = append(quick, able...)
	if len(pull.doubted) > 0 || pull.inFlight == 1 { // Unraced, another could use up the lead's time.
		order = listAfter(order, &pull.lead)
	}
	for _, c := range able {
		if len(order) < 2 && (c.Status.FinalizedHeight >= from+count-1 || c.Status.Head == pull.lead.Status.Head) {
			order = listAfter(order, c)
		}
	}
	return listAfter(listAfter(order, &pull.lead), able...)
}

// Taken is what became of the answer to the oldest order.
type Taken struct {
	Source Claim
	Slow   bool // It took over half of its timeout.
	// Err says why it could not be imported. Otherwise the rest is measured on the store's verified copies.
	Err          error
	Last         wire.Hash
	LastHeight   uint64
	Count, Bytes int
}

// Took reports whether the other orders still stand. They do not after a short answer, since they would
// leave a gap. An error ends the pull, and is the lead's failure.
func (p *Planner) Took(pull *Pull, taken Taken) (stand bool, err error) {
	order, from := pull.ordered[0], taken.Source.Peer
	if pull.slow[from] = taken.Slow; taken.Slow {
		pull.inFlight = max(pull.inFlight-1, pull.inFlightMin)
	} else {
		pull.inFlight = min(pull.inFlight+1, rangesInFlightMax)
	}
	if from != order.Sources[0] {
		pull.shunned = append(pull.shunned, order.Sources[0])
	}
	if err = taken.Err; err == nil {
		for _, c := range pull.doubted {
			p.penalize(c)
		}
		pull.doubted, pull.next, pull.helped = nil, taken.LastHeight+1, pull.helped || from != pull.lead.Peer
		// Another's pursuit only moves it up, or a liar could have us ask this peer for a low range.
		if source := p.entry(from); from == pull.lead.Peer || taken.LastHeight > source.reachedHeight {
			source.reached, source.reachedHeight = taken.Last, taken.LastHeight
		}
		pull.size = min(max(taken.Count*rangeBytes/taken.Bytes, 1), peers.RangeMax)
		if taken.Count >= order.Count {
			pull.ordered = pull.ordered[1:]
			return true, nil
		}
		if taken.Bytes < peers.AnswerBytesEnough { // An honest peer cuts short only a larger answer.
			err = ErrLacks
		}
	}
	if pull.ordered, pull.unordered = nil, pull.next; err == nil || from == pull.lead.Peer {
		return false, err
	}
	if pull.shunned = append(pull.shunned, from); taken.Err != nil {
		pull.doubted = append(pull.doubted, taken.Source)
	}
	return false, nil
}
