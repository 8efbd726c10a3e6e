package mempool

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// In one turn a payer looks at turnSteps of the transfers that may fund it, and goes on from there in its next.
// A row of payments is followed back for depthMax. The other two bound the work of one list of offers, unless its budget is larger.
const turnSteps, depthMax, turnsMax, listSteps = 64, 1024, 2 * ownOffersMax, 1 << 17

// heldUpMax is for how many lists a payer waits behind what may fund it, while blocks have room. Real takings are in
// blocks by then, at a thousand a second. The rest may be bids that no block takes, which anyone can make in its name as payee.
const heldUpMax = 45

// listing is one list of offers while it is being made.
type listing struct {
	*kept
	*budget
	prospectOf func(*charge) prospect
	listed     []*charge
	// What is left of this turn's steps, and of the list's.
	turnSteps, steps int
	firstRound       bool // No payer has had two turns yet.
	onlyMined        bool // This payer waits only for those that a block has had.
}

// takeDue lists one charge of each payer in turn, until the budget is spent. One that is useless is left out. None is
// listed until all the earlier ones that pay its payer have been, for up to [heldUpMax] lists. The list is oldest
// first. So no transfer reaches a peer before its money.
func (k *kept) takeDue(left *budget, prospectOf func(*charge) prospect) (ids []wire.Hash) {
	k.lists++
	l := listing{kept: k, prospectOf: prospectOf, budget: left, steps: listSteps}
	for turn, turns, payers := 0, max(turnsMax, left.units), len(k.turns); turn < turns && l.units > 0 && l.steps > 0 && len(k.turns) > 0; turn++ {
		key, row := k.turns[0], uint64(0)
		l.turnSteps, l.firstRound, l.onlyMined = turnSteps, turn < payers, k.accounts[key].heldUp == heldUpMax
		i, heldUp := k.accounts[key].due.first, false
		if i != 0 && l.take(i, 0) {
			c := k.charges.at(i)
			k.sleep(i, firstOfferUpkeeps<<c.offers)
			c.offers, row = min(c.offers+1, offerDoublingsMax), c.row
		} else if i != 0 {
			heldUp = l.firstRound && !l.onlyMined && prospectOf(k.charges.at(i)) >= hasRoom
		}
		payer := k.accounts[key]
		if heldUp {
			payer.heldUp++
		} else if payer.due.first == 0 {
			payer.heldUp = 0
		}
		if k.turns, payer.hasTurn = k.turns[1:], payer.due.first != 0; payer.hasTurn {
			k.turns = append(k.turns, key)
		}
		if !payer.hasTurn || k.charges.at(payer.due.first).row < row {
			payer.funded = 0 // Its offers begin again, and so must those of its funding.
		}
		k.store(key, payer)
	}
	slices.SortFunc(l.listed, func(a, b *charge) int { return cmp.Compare(a.row, b.row) })
	for _, c := range l.listed {
		ids = append(ids, c.id)
	}
	return ids
}

// take reports false if the turn or the budget ended first.
func (l *listing) take(i slot, depth int) (done bool) {
	c := l.charges.at(i)
	hope := l.prospectOf(c)
	if l.steps--; c.listedIn == l.lists || hope == useless || depth > 0 && l.passesOver(c) {
		return true
	}
	if depth < depthMax && !l.takeFunders(c, depth) || !l.pay(hope, l.firstRound && depth == 0) {
		return false
	}
	c.listedIn, l.listed = l.lists, append(l.listed, c)
	return true
}

// passesOver reports whether a transfer need not wait for this funder. Those that a shadow chain has are kept until they
// expire, so to list them all again with each repeat of a payout would leave little for any other payer.
func (l *listing) passesOver(funder *charge) bool {
	return l.onlyMined && !funder.wasMined || !l.firstRound && funder.mined && funder.listedIn != 0
}

func (l *listing) takeFunders(c *charge, depth int) (done bool) {
	for {
		payer := l.accounts[c.payer]
		next := payer.incoming.first
		if payer.funded != 0 {
			next = l.incoming(payer.funded).next
		}
		if next == 0 || l.charges.at(l.chargeOf(next)).row >= c.row {
			if !payer.hasTurn {
				payer.funded = 0
				l.store(c.payer, payer)
			}
			return true
		}
		if l.turnSteps <= 0 || !l.take(l.chargeOf(next), depth+1) {
			return false
		}
		payer.funded, l.turnSteps = next, l.turnSteps-1
		l.accounts[c.payer] = payer
	}
}
