package mempool

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// wheelUpkeeps is more than the longest sleep.
	wheelUpkeeps = 32
	// minedMin is the fewest mined transfers that keep their charges, however small the pool.
	minedMin = 1 << 14
)

// A charge is a client's transfer for which this node answers until it is final or has expired. Its bytes are in the
// log. Whether it also has a place in the queues, or is in a block, changes neither.
type charge struct {
	id               wire.Hash
	row, expiresAtMs uint64
	payer, subnet    uint64 // The first is a key.
	links                   // In the list that sleepsIn names.
	credit                  // For its payee, or the last of a bundle's.
	listedIn         uint32 // The last list of offers that had it.
	bucket           bucket
	cameAfter        uint16 // As in a schedule. A new place does not make it young again.
	sleepsIn         int8   // A spoke of the wheel, or else one of the two below.
	offers           uint8
	holder           holderState
	restored         bool // It is from an earlier run, and has yet to ask for a place in this one.
	placeless        bool // It is in kept.placeless.
	reserved         bool // Its place is in the reserve for higher fees.
	mined, wasMined  bool // Whether the head chain has it, and whether it ever had.
}

// A credit is a charge's place among those that pay an account.
type credit struct {
	payee    uint64 // A key.
	incoming links
}

// A spareCredit is for another of a bundle's payees. Lists name it by the negative of its slot.
type spareCredit struct {
	credit
	charge, sibling slot
}

const isDue, isUnlisted = -1, -2

// account is what the charges have to do with one address.
type account struct {
	due, incoming     list // What it pays that should be offered now; and its credits, oldest first.
	funded            slot // The last of incoming that has gone ahead of what is due.
	waiting, reserved int32
	hasTurn           bool  // It is in kept.turns.
	heldUp            uint8 // In how many lists what funds it has kept it out.
}

// kept indexes the charges. Each sleeps in a timing wheel until its next review, or is due and waits for its payer's turn
// to be offered. So no step looks at them all. It has no lock, clock or I/O.
type kept struct {
	key      func([32]byte) uint64
	size     int // That of the pool.
	charges  slab[charge]
	byID     table[slot]
	accounts map[uint64]account
	// waiting counts those that are not mined, and subnets does so by where they came from.
	waiting int
	subnets map[uint64]int
	// reserved counts those of them that are in the reserve, and bidders their payers.
	reserved, bidders int

	spares     slab[spareCredit]
	firstSpare map[slot]slot // By charge.
	spareCount int

	wheel   [wheelUpkeeps]list
	upkeeps int
	// finalMs is the finalized time, and finalAt the upkeep that first saw it, or the last block with a charge if that is later.
	finalMs uint64
	finalAt int
	turns   []uint64 // The payers who have something due, next first.
	lists   uint32
	// placeless lists those that wait for a place in the queues, oldest first. Some may have left.
	placeless []slot
}

func newKept(key func([32]byte) uint64, size int) *kept {
	return &kept{key: key, size: size, accounts: map[uint64]account{}, subnets: map[uint64]int{}, firstSpare: map[slot]slot{}}
}

func (k *kept) links(i slot) *links    { return &k.charges.at(i).links }
func (k *kept) incoming(i slot) *links { return &k.creditAt(i).incoming }

func (k *kept) creditAt(i slot) *credit {
	if i < 0 {
		return &k.spares.at(-i).credit
	}
	return &k.charges.at(i).credit
}

// chargeOf returns the charge that a credit belongs to.
func (k *kept) chargeOf(i slot) slot {
	if i < 0 {
		return k.spares.at(-i).charge
	}
	return i
}

// find returns nil for a transfer that is not kept.
func (k *kept) find(id wire.Hash) (slot, *charge) {
	if i := k.byID.at(k.key(id)); i != 0 && k.charges.at(i).id == id {
		return i, k.charges.at(i)
	}
	return 0, nil
}

func (k *kept) store(key uint64, a account) {
	if a == (account{}) {
		delete(k.accounts, key)
	} else {
		k.accounts[key] = a
	}
}

// bytes is the memory in use, with maps that have just grown. A test holds the figures to the heap.
func (k *kept) bytes() int { return 140*k.byID.count + 48*k.spareCount + 95*len(k.accounts) }

func (k *kept) mined() int { return k.byID.count - k.waiting }

// hasRoom shares out four times the places of the pool. None is ever taken back, and bids that no block takes cost
// nothing, so each part has a share that shrinks as it fills. A mined transfer has paid, and is soon final or on the shelf.
func (k *kept) hasRoom(payer [32]byte, subnet uint64, outbids bool) bool {
	a := k.accounts[k.key(payer)]
	return k.byID.count < max(6*k.size, 4*minedMin) && (k.hasOrdinaryRoom(a, subnet) || outbids && k.hasReservedRoom(a))
}

// hasOrdinaryRoom gives two quarters to anyone, and a third to subnets that hold little. Some 170 would have to fill that.
// One payer may have a quarter.
func (k *kept) hasOrdinaryRoom(payer account, subnet uint64) bool {
	ordinary := k.waiting - k.reserved
	return int(payer.waiting) < k.size && (ordinary < 2*k.size || 16*k.subnets[subnet] < 3*k.size-ordinary)
}

// hasReservedRoom gives the last quarter to fees that outbid a backlog. Half of it is for anyone. Of the other half
// the nth bidder gets a 16nth part, and at least one place. Those add up so slowly that to fill it
// takes a payer with money for every fourth place.
func (k *kept) hasReservedRoom(payer account) bool {
	return 2*k.reserved < k.size || k.reserved < k.size && 32*int(payer.reserved)*k.bidders < k.size
}

// add requires that the id's key is free. lowest is the bucket of the minimum fee.
func (k *kept) add(row uint64, saved *keptRow, lowest bucket, sleepUpkeeps int) *charge {
	t := &saved.Transfer
	i := k.charges.put(charge{
		id: saved.ID, row: row, expiresAtMs: t.ExpiresAtMs, payer: k.key(t.Payer), subnet: saved.Subnet,
		bucket: bucketOf(t.Bid()), sleepsIn: isUnlisted, offers: 1,
	})
	c := k.charges.at(i)
	c.reserved = c.bucket > lowest && !k.hasOrdinaryRoom(k.accounts[c.payer], c.subnet)
	k.byID.put(k.key(c.id), i)
	k.addCredits(i, t)
	k.count(c, 1)
	k.sleep(i, sleepUpkeeps)
	return c
}

// addCredits gives all bundles together an eighth of the pool's size in spare ones, which bounds their memory.
func (k *kept) addCredits(i slot, t *ledger.Transfer) {
	var at slot
	for address := range paidBy(t.Payee, t.Bundle) {
		key := k.key(address)
		payee := k.accounts[key]
		switch {
		case at == 0:
			at = i
		case 8*k.spareCount >= k.size || k.chargeOf(payee.incoming.last) == i:
			continue
		default:
			at = -k.spares.put(spareCredit{charge: i, sibling: k.firstSpare[i]})
			k.firstSpare[i], k.spareCount = at, k.spareCount+1
		}
		k.creditAt(at).payee = key
		payee.incoming.pushBack(at, k.incoming)
		k.accounts[key] = payee
	}
}

func (k *kept) removeCredits(i slot) {
	k.unlistCredit(i)
	for at := k.firstSpare[i]; at != 0; k.spareCount-- {
		next := k.spares.at(-at).sibling
		k.unlistCredit(at)
		k.spares.free(-at)
		at = next
	}
	delete(k.firstSpare, i)
}

func (k *kept) unlistCredit(i slot) {
	c := k.creditAt(i)
	payee := k.accounts[c.payee]
	if payee.funded == i {
		payee.funded = c.incoming.previous
	}
	payee.incoming.remove(i, k.incoming)
	k.store(c.payee, payee)
}

func (k *kept) remove(i slot) {
	c := k.charges.at(i)
	k.setMined(c, true)
	k.unlist(i)
	k.removeCredits(i)
	k.byID.delete(k.key(c.id))
	k.charges.free(i)
}

func (k *kept) count(c *charge, more int) {
	payer := k.accounts[c.payer]
	payer.waiting, k.waiting = payer.waiting+int32(more), k.waiting+more
	if c.reserved {
		k.bidders -= int(min(payer.reserved, 1))
		payer.reserved, k.reserved = payer.reserved+int32(more), k.reserved+more
		k.bidders += int(min(payer.reserved, 1))
	}
	k.store(c.payer, payer)
	if k.subnets[c.subnet] += more; k.subnets[c.subnet] == 0 {
		delete(k.subnets, c.subnet)
	}
}

func (k *kept) setMined(c *charge, mined bool) {
	if mined && !c.mined {
		k.count(c, -1)
	} else if c.mined && !mined {
		k.count(c, 1)
	}
	c.mined, c.wasMined = mined, c.wasMined || mined
}

func (k *kept) unlist(i slot) {
	c := k.charges.at(i)
	if c.sleepsIn == isDue {
		payer := k.accounts[c.payer]
		payer.due.remove(i, k.links)
		k.store(c.payer, payer)
	} else if c.sleepsIn != isUnlisted {
		k.wheel[c.sleepsIn].remove(i, k.links)
	}
	c.sleepsIn = isUnlisted
}

// sleep puts off a charge's review for at least one upkeep.
func (k *kept) sleep(i slot, upkeeps int) {
	k.unlist(i)
	spoke := (k.upkeeps + upkeeps) % wheelUpkeeps
	k.charges.at(i).sleepsIn = int8(spoke)
	k.wheel[spoke].pushBack(i, k.links)
}

// hasten has every charge that sleeps reviewed within so many upkeeps.
func (k *kept) hasten(upkeeps int) {
	for left := upkeeps + 1; left < wheelUpkeeps; left++ {
		for spoke := &k.wheel[(k.upkeeps+left)%wheelUpkeeps]; spoke.first != 0; {
			k.sleep(spoke.first, 1+left%upkeeps)
		}
	}
}

// wake turns the wheel. The caller must remove each of those that it returns, make it due, or have it sleep.
func (k *kept) wake() (woken []slot) {
	k.upkeeps++
	for spoke := &k.wheel[k.upkeeps%wheelUpkeeps]; spoke.first != 0; k.unlist(spoke.first) {
		woken = append(woken, spoke.first)
	}
	return woken
}

// finalityIsRecent reports whether a charge may have slept since before the finalized time last moved.
func (k *kept) finalityIsRecent(finalMs uint64) bool {
	if finalMs != k.finalMs {
		k.finalMs, k.finalAt = finalMs, k.upkeeps
	}
	return finalMs > 0 && k.upkeeps-k.finalAt <= wheelUpkeeps
}

func (k *kept) makeDue(i slot) {
	k.unlist(i)
	c := k.charges.at(i)
	payer := k.accounts[c.payer]
	if payer.due.pushBack(i, k.links); !payer.hasTurn {
		payer.hasTurn, k.turns = true, append(k.turns, c.payer)
	}
	k.accounts[c.payer], c.sleepsIn = payer, isDue
}
