package compactblock

import (
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// batchMax is the most transfers in one answer, or about 90 KB, and in one question on [NarrowRequestStream].
	batchMax = 512
	// questionMax is the most in any question. The `ssz-max` tags of answer and question repeat these two.
	questionMax = 16 * batchMax
)

// While transfers are missing, a few more peers are asked for them hedgesPerTimeout times in each timeout. One
// such hedge goes to hedgePeersMax at most, and asks for hedgePlacesMax in all, so hedges cost under 3 Mbit/s.
const hedgesPerTimeout, hedgePeersMax, hedgePlacesMax = 3, 8, 2 * batchMax

// plan decides whom to ask for which of a block's missing transfers. It has no lock, clock or I/O.
//
// All that is missing is asked for at once, in equal shares, since a round trip costs more than a share's bytes. Each peer has one
// batch at a time. One that has delivered its own takes over from those that lack theirs or are slow, so after a cut the few peers that
// hold a backlog soon send all of it. Nodes begin at different places, so that they can then get some from each other.
type plan struct {
	timeout time.Duration
	// placesMax is how many a peer may be asked for at once.
	placesMax func(p2p.PeerID) int
	cursor    int
	asked     map[p2p.PeerID]*batch
	// crowded says that answers are coming just now.
	crowded bool
	// hedgeAt is when the next hedge is due. It is zero until the first question.
	hedgeAt time.Time
}

type batch struct {
	places []uint16
	// It is expected until dueAt, which answers put off.
	askedAt, dueAt time.Time
	answered       bool
	// Of its answers' transfers, so many were new and so many had come already.
	brought, wasted int
	// proven says that its peer had delivered a batch before, and doubted that it had left one unanswered.
	proven, doubted bool
}

// earned puts off a deadline for so many transfers, to a limit. A batchMax of them earn a timeout, so a trickle earns next to nothing.
func earned(deadline time.Time, count int, timeout time.Duration, limit time.Time) time.Time {
	return deadline.Add(max(min(timeout*time.Duration(count)/batchMax, limit.Sub(deadline)), 0))
}

// heard notes an answer to a batch, which brought so many new transfers.
func (p *plan) heard(asked *batch, brought int, now time.Time) {
	if asked.answered, asked.brought = true, asked.brought+brought; len(asked.places) > batchMax {
		asked.dueAt = earned(asked.dueAt, brought, p.timeout, now.Add(p.timeout))
	}
}

// queued notes that a batch's peer has sent so many transfers of an older block. The batch waits behind those.
func (p *plan) queued(asked *batch, count int, now time.Time) {
	asked.askedAt = earned(asked.askedAt, count, p.timeout, now)
	asked.dueAt = earned(asked.dueAt, count, p.timeout, now.Add(p.timeout))
}

func (b *batch) left(d *partialBlock) (count int) {
	for _, place := range b.places {
		if !d.has(place) {
			count++
		}
	}
	return count
}

func (b *batch) delivered(d *partialBlock) bool { return b.answered && b.left(d) == 0 }

// slow reports whether a batch would need another timeout at its pace so far. A peer that has delivered before is given a round trip.
// And while others' answers are coming, one that is silent may only be behind them on a full line.
func (p *plan) slow(asked *batch, d *partialBlock, now time.Time) bool {
	age, grace := now.Sub(asked.askedAt), p.timeout/hedgesPerTimeout
	switch {
	case asked.doubted && !asked.answered:
		grace = 0
	case asked.proven, p.crowded && !asked.answered:
		grace = p.timeout
	}
	return age >= grace && time.Duration(asked.left(d))*age > time.Duration(asked.brought)*p.timeout
}

// busy makes a peer that failed sit out a turn, so that its batch goes to another.
func (p *plan) busy(peer p2p.PeerID, d *partialBlock, now time.Time) bool {
	last := p.asked[peer]
	return last != nil && !last.delivered(d) && now.Before(last.dueAt.Add(p.timeout))
}

// assign shares the places that are missing and not expected among the free peers, in their order.
func (p *plan) assign(d *partialBlock, peers []p2p.PeerID, now time.Time, ask func(p2p.PeerID, []uint16)) {
	var proven, others []p2p.PeerID
	for _, peer := range peers {
		if last := p.asked[peer]; last != nil && last.delivered(d) && d.missing > batchMax {
			proven = append(proven, peer)
		} else if !p.busy(peer, d, now) {
			others = append(others, peer)
		}
	}
	p.share(d, proven, true, now, ask)
	p.share(d, others, false, now, ask)
}

func (p *plan) share(d *partialBlock, free []p2p.PeerID, proven bool, now time.Time, ask func(p2p.PeerID, []uint16)) {
	if len(free) == 0 {
		return
	}
	expected, open := make([]bool, len(d.transfers)), d.missing
	for _, asked := range p.asked {
		if now.Before(asked.dueAt) && (!proven || !p.slow(asked, d, now)) {
			for _, place := range asked.places {
				if !expected[place] && !d.has(place) {
					expected[place], open = true, open-1
				}
			}
		}
	}
	for i := 0; i < len(free) && open > 0; i++ {
		places := p.pick(d, expected, min(max((open-1)/(len(free)-i)+1, batchMax), p.placesMax(free[i])))
		p.order(free[i], places, now).proven, open = proven, open-len(places)
		ask(free[i], places)
	}
}

func (p *plan) order(peer p2p.PeerID, places []uint16, now time.Time) *batch {
	last := p.asked[peer]
	p.asked[peer] = &batch{places: places, askedAt: now, dueAt: now.Add(p.timeout), doubted: last != nil && !last.answered}
	return p.asked[peer]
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
		if left > 0 && !p.busy(peer, d, now) {
			places := p.pick(d, make([]bool, len(d.transfers)), batchMax)
			p.order(peer, places, now)
			ask(peer, places)
			left--
		}
	}
}

func (p *plan) pick(d *partialBlock, expected []bool, size int) (places []uint16) {
	for range expected {
		place := uint16(p.cursor)
		p.cursor = (p.cursor + 1) % len(expected)
		if !expected[place] && !d.has(place) {
			expected[place] = true
			if places = append(places, place); len(places) == size {
				break
			}
		}
	}
	return places
}
