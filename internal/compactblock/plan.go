package compactblock

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// batchMax is the most transfers in one question, or about 90 KB. A proposer can send that to every
// peer in under a second at 20 Mbit/s. The `ssz-max` tags of question and answer repeat it.
const batchMax = 512

// While transfers are missing, a few more peers are asked for them hedgesPerTimeout times in each timeout. One
// such hedge goes to hedgePeersMax at most, and asks for hedgePlacesMax in all, so hedges cost under 3 Mbit/s.
const hedgesPerTimeout, hedgePeersMax, hedgePlacesMax = 3, 8, 2 * batchMax

// plan decides whom to ask for which of a block's missing transfers. It has no lock, clock or I/O.
//
// Each peer has one batch at a time, and gets another only when it has answered, so a slow link is
// asked for little. Nodes begin at different places, so that when only the proposer has the
// transfers they can soon get them from each other.
type plan struct {
	timeout time.Duration
	cursor  int
	asked   map[p2p.PeerID]*batch
	// hedgeAt is when the next hedge is due. It is zero until the first question.
	hedgeAt time.Time
}

type batch struct {
	places   []uint16
	askedAt  time.Time
	answered bool
}

// pending reports whether a batch may still be expected.
func (p *plan) pending(asked *batch, d *partialBlock, now time.Time) bool {
	return now.Sub(asked.askedAt) < p.timeout && slices.ContainsFunc(asked.places, func(place uint16) bool { return !d.has(place) })
}

// assign gives each place that is missing and not expected to one of the peers, in their order, as far
// as they are free.
func (p *plan) assign(d *partialBlock, peers []p2p.PeerID, now time.Time, ask func(p2p.PeerID, []uint16)) {
	expected := make([]bool, len(d.transfers))
	for _, asked := range p.asked {
		if p.pending(asked, d, now) {
			for _, place := range asked.places {
				expected[place] = true
			}
		}
	}
	for _, peer := range peers {
		if last := p.asked[peer]; last != nil && p.busy(last, d, now) {
			continue
		}
		places := p.pick(d, expected)
		if len(places) == 0 {
			return
		}
		p.asked[peer] = &batch{places: places, askedAt: now}
		ask(peer, places)
	}
}

// hedge asks free peers, in their order, for places that others have been asked for already.
//
// A block is passed on incomplete, so a peer that is asked may itself be waiting for another. If each node had
// one question out, those would form chains, and a silent peer anywhere in a chain would starve all behind it.
// With several out, some chain leads to the proposer.
func (p *plan) hedge(d *partialBlock, peers []p2p.PeerID, now time.Time, ask func(p2p.PeerID, []uint16)) {
	first := p.hedgeAt.IsZero()
	if now.Before(p.hedgeAt) {
		return
	}
	if p.hedgeAt = now.Add(p.timeout / hedgesPerTimeout); first {
		return
	}
	left := min(hedgePlacesMax/min(d.missing, batchMax), hedgePeersMax)
	for _, peer := range peers {
		if last := p.asked[peer]; left > 0 && (last == nil || !p.busy(last, d, now)) {
			places := p.pick(d, make([]bool, len(d.transfers)))
			p.asked[peer], left = &batch{places: places, askedAt: now}, left-1
			ask(peer, places)
		}
	}
}

// busy makes a peer that failed sit out a turn, so that its batch goes to another.
func (p *plan) busy(last *batch, d *partialBlock, now time.Time) bool {
	delivered := last.answered && !slices.ContainsFunc(last.places, func(place uint16) bool { return !d.has(place) })
	return !delivered && now.Sub(last.askedAt) < 2*p.timeout
}

func (p *plan) pick(d *partialBlock, expected []bool) (places []uint16) {
	for range expected {
		place := uint16(p.cursor)
		p.cursor = (p.cursor + 1) % len(expected)
		if !expected[place] && !d.has(place) {
			expected[place] = true
			if places = append(places, place); len(places) == batchMax {
				break
			}
		}
	}
	return places
}
