package mempool

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// A transfer is normally in a block within 4 s. Its own node offers it again soon after that.
	// Every other node holds it too, so they speak up only when that one seems to be gone.
	firstOfferUpkeeps   = 5
	orphanOfferUpkeeps  = 2
	relayedOfferDelayMs = 20_000
	offerDoublingsMax   = 2

	// A second's offers have these budgets, however many transfers wait. On a shadow chain a node's own have twice theirs.
	ownOffersMax, relayedOffersMax = 1024, 960
	// crowdedCost is what a transfer takes of those, unless there is reason to think that offering it will help.
	crowdedCost = 16

	offersPerInclusion = 4
	// clearsWithinMs is a third of the time within which a payment is promised its outcome.
	clearsWithinMs = 40_000
)

// A crowd of transfers that have waited long is one of three things, and no node can see what the others hold.
//
//   - A real backlog, which every pool has. Blocks are full, or have stopped.
//   - Bids that every proposer refuses. Blocks have room, and offering them changes nothing.
//   - Transfers that only this node has, after a cut or a reorganisation. Blocks have room, and take what is offered.
//
// Offering the first two quickly would only fill the links, while the third expires unless it is. So a few of any crowd are
// offered every second, and each of those that a block then takes earns more. While blocks have room, each payer's first
// is cheap too, so that no crowd hides another's lost transfer.
//
// After a long cut the third can be too large for any budget, and so it can after a blackout, since what peers had relayed was
// only in memory. If at the pace of offers they would expire, or wait long, the node hurries, and passes them on as fast as they must go.
// It sends its clients' whole, as when they first came. Of what was relayed it only offers more, since many nodes may hold the same.
// That too must be earned, so it never outruns the blocks by much.

// A prospect is what may come of offering a transfer.
type prospect uint8

const (
	useless prospect = iota
	crowdedOut
	hasRoom
	unknowable // This chain is a shadow, and says nothing of the real one.
)

// budget is what is left of a second's.
type budget struct {
	units  int
	earned *int
}

// pay reports false, and takes nothing, if there is not enough.
func (b *budget) pay(p prospect, payersFirst bool) bool {
	cost, spendsEarned := crowdedCost, p == hasRoom && !payersFirst && *b.earned > 0
	if p == unknowable || p == hasRoom && payersFirst || spendsEarned {
		cost = 1
	}
	if cost > b.units {
		b.units = 0
		return false
	}
	if b.units -= cost; spendsEarned {
		*b.earned--
	}
	return true
}

// roomFrom returns the lowest bucket from which a block would surely have taken another transfer.
func roomFrom(block *ledger.Block) bucket {
	if !isFull(block) {
		return 0
	}
	return leastBucket(block.Body.Transfers) + 1
}

func isFull(block *ledger.Block) bool {
	return len(block.Body.Transfers) > 0 && (isLarge(block) || block.Header.IsFull())
}

// Offers returns the transfers that may have been lost on the way: those of this node's clients, and those that peers
// relayed. Call it once a second. shadowed says that the head chain may not be the real one, so that a block here proves nothing.
// While the node hurries, its clients' transfers go to [Pool.TakeOutbox] instead.
func (p *Pool) Offers(shadowed bool) (own, relayed []wire.Hash) {
	own, relayed, hurries := p.listOffers(shadowed)
	if !hurries {
		return own, relayed
	}
	for _, id := range own {
		if transfer, held := p.Get(id); held {
			p.mu.Lock()
			p.offer(&transfer)
			p.mu.Unlock()
		}
	}
	return nil, relayed
}

// A pace is how many of a crowd the node must pass on each second: as the last list showed, and the one before it.
type pace struct{ needed, before int }

// next begins a list, and returns how many it should have.
func (p *pace) next(earned int) int {
	*p = pace{before: p.needed}
	return min(p.before, earned)
}

// note is told of one of the crowd that blocks have room for. All should have gone in half of the time that it has left, and
// in [clearsWithinMs]. The pace does not fall as the crowd shrinks, or the last would take as long as all the others.
func (p *pace) note(crowd int, expiresAtMs, nowMs uint64) {
	withinMs := min((expiresAtMs-nowMs-relayLifeMinMs)/2, clearsWithinMs)
	p.needed = min(max(p.needed, p.before, int(1000*uint64(crowd)/max(withinMs, 1))), crowd, outboxMax)
}

// earnOffers notes that a block has taken a transfer which had been offered.
func (p *Pool) earnOffers() {
	p.earnedOffers = min(p.earnedOffers+offersPerInclusion, offersPerInclusion*max(ownOffersMax, p.ownPace.needed, p.relayedPace.needed))
}

func (p *Pool) listOffers(shadowed bool) (own, relayed []wire.Hash, hurries bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if shadowed && !p.shadowed {
		p.kept.hasten(firstOfferUpkeeps)
	}
	p.shadowed = shadowed
	// All but one of the last blocks had room from here, so no one proposer decides.
	roomFrom := slices.Sorted(slices.Values(p.roomFrom[:]))[soonBlocks-2]
	nowMs, stalled := p.config.Clock.NowMs(), p.throttle.Silence(p.uptime()) > stallAfter
	prospectOf := func(in bucket, expiresAtMs uint64) prospect {
		switch {
		case !worthRelaying(expiresAtMs, nowMs):
			return useless
		case shadowed:
			return unknowable
		case stalled || in < roomFrom:
			return crowdedOut
		}
		return hasRoom
	}
	left, pace := &budget{ownOffersMax, &p.earnedOffers}, p.ownPace.next(p.earnedOffers)
	if hurries = !shadowed && pace > ownOffersMax; hurries {
		left.units = pace
	} else if shadowed {
		left.units *= 2
	}
	earned := p.earnedOffers
	own = p.kept.takeDue(left, func(c *charge) prospect {
		if c.mined && !shadowed {
			return useless
		}
		hope := prospectOf(c.bucket, c.expiresAtMs)
		if hope == hasRoom {
			p.ownPace.note(p.kept.waiting, c.expiresAtMs, nowMs)
		}
		return hope
	})
	if hurries {
		p.earnedOffers = earned - len(own) // A payer's first is not free.
	}
	countMax := ownOffersMax - len(own)
	if shadowed {
		countMax = relayedOffersMax
	}
	return own, p.listRelayed(countMax, prospectOf), hurries
}

// listRelayed lists no more than countMax, unless it must hurry.
func (p *Pool) listRelayed(countMax int, prospectOf func(bucket, uint64) prospect) (relayed []wire.Hash) {
	entries, left := &p.waiting.entries, &budget{relayedOffersMax, &p.earnedOffers}
	nowMs, uptimeMs, crowd := p.config.Clock.NowMs(), p.uptimeMs(), max(p.backlog()-p.kept.waiting, 0)
	if pace := p.relayedPace.next(p.earnedOffers); pace > relayedOffersMax {
		left.units, countMax = pace, pace
	}
	for looks := min(entries.end(), ledger.TransfersMax); looks > 0 && len(relayed) < countMax; looks-- {
		i := p.offered%entries.end() + 1
		if entries.holds(i) && entries.at(i).offerAt <= tenthsOf(uptimeMs) {
			e := entries.at(i)
			hope := prospectOf(p.waiting.lanes.at(e.lane).bucket, e.expiresAtMs)
			if hope != useless && !p.keeps(e.id) {
				if hope == hasRoom {
					p.relayedPace.note(crowd, e.expiresAtMs, nowMs)
				}
				if !left.pay(hope, false) {
					break
				}
				relayed = append(relayed, e.id)
			}
			e.offers = min(e.offers+1, offerDoublingsMax)
			if e.scheduleOffer(uptimeMs); hope == hasRoom { // An offer can be lost, so the next must come while there is still time.
				e.offerAt = min(e.offerAt, tenthsOf(uptimeMs+max((e.expiresAtMs-nowMs)/3, relayedOfferDelayMs/4)))
			}
		}
		p.offered = i
	}
	return relayed
}

// Wanted returns a transfer that a peer has asked for. One that a block here has taken is offered again in a second: the
// peer may refuse it until its funding is in a block there, and a row of such payments should move on with every block.
func (p *Pool) Wanted(id wire.Hash) (ledger.Transfer, bool) {
	p.mu.Lock()
	if i, c := p.kept.find(id); c != nil && c.wasMined && c.sleepsIn >= 0 {
		if c.offers = 0; c.mined && p.shadowed && worthRelaying(c.expiresAtMs, p.config.Clock.NowMs()) {
			p.kept.makeDue(i)
		} else {
			p.kept.sleep(i, 1)
		}
	}
	p.mu.Unlock()
	return p.Get(id)
}
