package mempool

import (
	"container/heap"
	"hash/maphash"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// item is a transfer on its way into or out of the queues.
type item struct {
	id       wire.Hash
	transfer ledger.Transfer
	bucket   bucket
	schedule
	// own and encoded are its row in the log, if it comes from a client.
	own     *keptRow
	encoded []byte
	// yields says that it may take only a free place, or a doubted payer's.
	yields   bool
	orphaned bool // Its block was undone, so peers may lack it.
	// cameAfter is its charge's, if it has had a place before.
	cameAfter *uint16
	// readAt is one more than the count of the head's moves, if its payer's balance was read for it then.
	readAt uint64
	// err is why it was not taken.
	err error
}

// tenths is an uptime in tenths of a second. Four bytes of them last thirteen years.
type tenths uint32

func tenthsOf(ms uint64) tenths { return tenths(ms / 100) }

// schedule says when a transfer came, and when it is next offered to peers.
type schedule struct {
	offerAt   tenths
	cameAfter uint16 // The count of blocks then.
	offers    uint8
}

// entry is a waiting transfer.
type entry struct {
	expiresAtMs uint64
	schedule
	links      // In its lane.
	lane, memo slot

	id          wire.Hash
	payee       ledger.Address
	amount, fee ledger.Amount // The amount is zero only for a bundle.
	reference   ledger.Reference
	signature   ledger.Signature
}

func (e *entry) liveAt(timeMs uint64) bool {
	return (&ledger.Transfer{ExpiresAtMs: e.expiresAtMs}).LiveAt(timeMs)
}

// bundled is what a bundle has beyond its entry.
type bundled struct {
	*ledger.Bundle
	size
}

// size is what a transfer counts for.
type size struct {
	weight int32
	amount ledger.Amount // What it can take from its payer, beside the fee.
}

func sizeOf(t *ledger.Transfer) size {
	if t.Bundle == nil {
		return size{1, t.Amount}
	}
	var cost ledger.Amount
	for account, amount := range t.Debits() {
		if account == t.Payer {
			cost = addCapped(cost, amount)
		}
	}
	return size{int32(t.Weight()), cost - t.Fee}
}

func addCapped(a, b ledger.Amount) ledger.Amount { return a + min(b, ^a) }

type memo struct {
	length uint8
	bytes  [ledger.MemoBytesMax]byte
}

// lane is one account's waiting transfers in one fee bucket, oldest first.
type lane struct {
	address       ledger.Address
	fees, amounts ledger.Amount // As in a holding.
	entries       list
	count         int32 // By weight, as are all counts of entries but [queues.len].
	rank          int32 // The index in queues.weakest.
	links               // In its line.
	sibling       slot  // The account's next lane.
	bucket        bucket
}

// queues indexes the waiting transfers by id, by the order in which blocks take them, and by which
// gives way first. It has no lock, clock or I/O.
type queues struct {
	entries slab[entry]
	memos   slab[memo]
	lanes   slab[lane]
	bundles map[wire.Hash]bundled
	payees  *payeeCounts
	newest  newest
	// weight is that of all the entries, and memoCount how many have a memo.
	weight, memoCount int

	// The keys are hashes under a secret seed, at a third of the memory. Each look-up compares the
	// whole id or address, and the rare newcomer whose key is taken is turned away.
	seed          maphash.Seed
	byID, byPayer table[slot]
	lines         [buckets]list // Of lanes. In each, the one that was served longest ago is first.
	lowest        bucket        // That of the minimum fee.
	credible      bucket        // The highest that recent blocks bear out. See price.go.
	placesIn      [buckets]int32
	weakest       laneHeap

	// doubted is the line of the payers who are not known to have the money: their transfers or
	// their income were in orphaned blocks, or they have since spent it. They are served last, and displaced first.
	doubted   list
	isDoubted map[slot]bool
	// doubtedCount is how many entries those payers have.
	doubtedCount int

	// blocks counts those that the head has gained. It wraps, but far more slowly than transfers expire.
	blocks uint16
	// stranded lists the entries that were so at the last upkeep. See price.go.
	stranded       []strandedEntry
	strandedWeight int
	// cloggedBlocks is how many in a row had room and left a crowd, and hand is where the rotation has got to. Likewise.
	cloggedBlocks int
	hand          slot
	// arrivals counts the newcomers of a clog, and arrivedAs has each one's number, by slot.
	arrivals  uint32
	arrivedAs []uint32
}

func newQueues(minFee ledger.Amount) *queues {
	q := &queues{
		seed: maphash.MakeSeed(), isDoubted: map[slot]bool{}, bundles: map[wire.Hash]bundled{},
		lowest: bucketOf(minFee), credible: buckets - 1, payees: new(payeeCounts),
	}
	q.weakest.lanes = &q.lanes
	return q
}

func (q *queues) key(name [32]byte) uint64 { return maphash.Comparable(q.seed, name) }
func (q *queues) len() int                 { return q.byID.count }
func (q *queues) entryLinks(i slot) *links { return &q.entries.at(i).links }
func (q *queues) laneLinks(i slot) *links  { return &q.lanes.at(i).links }

// places counts a transfer with a memo twice, because it takes nearly twice the memory.
func (q *queues) places() int { return q.weight + q.memoCount }

// bytes is the memory in use, indexes included. A test holds the figures to the heap.
func (q *queues) bytes() int { return 220*q.weight + 125*q.weakest.Len() + 165*q.memoCount }

func (q *queues) sizeOf(e *entry) size {
	if e.amount == 0 {
		return q.bundles[e.id].size
	}
	return size{1, e.amount}
}

func (q *queues) lineOf(i slot) *list {
	if q.isDoubted[i] {
		return &q.doubted
	}
	return &q.lines[q.lanes.at(i).bucket]
}

// lanesOf yields an account's lanes. It nearly always has one at most.
func (q *queues) lanesOf(address ledger.Address) iter.Seq2[slot, *lane] {
	return func(yield func(slot, *lane) bool) {
		for i := q.byPayer.at(q.key(address)); i != 0 && q.lanes.at(i).address == address; i = q.lanes.at(i).sibling {
			if !yield(i, q.lanes.at(i)) {
				return
			}
		}
	}
}

// laneIn returns zero if the account has nothing waiting in that bucket.
func (q *queues) laneIn(address ledger.Address, b bucket) slot {
	for i, l := range q.lanesOf(address) {
		if l.bucket == b {
			return i
		}
	}
	return 0
}

// requeue sends an account, if it has anything waiting, to the back of the lines that it now belongs in.
func (q *queues) requeue(address ledger.Address, doubted bool) {
	for i, l := range q.lanesOf(address) {
		if q.lineOf(i).remove(i, q.laneLinks); q.isDoubted[i] {
			q.doubtedCount -= int(l.count)
		}
		if delete(q.isDoubted, i); doubted {
			q.isDoubted[i], q.doubtedCount = true, q.doubtedCount+int(l.count)
		}
		q.lineOf(i).pushBack(i, q.laneLinks)
	}
}

// doubtAfresh puts an account at the front of the doubted, so that however many those are, the next audit reads its balance.
func (q *queues) doubtAfresh(address ledger.Address) {
	q.requeue(address, true)
	for i := range q.lanesOf(address) {
		q.doubted.remove(i, q.laneLinks)
		q.doubted.pushFront(i, q.laneLinks)
	}
}

func (q *queues) trustedPayers(countMax int) (addresses []ledger.Address) {
	for i := range q.byPayer.valuesFrom(rand.Uint64()) {
		if len(addresses) == countMax {
			break
		} else if !q.isDoubted[i] {
			addresses = append(addresses, q.lanes.at(i).address)
		}
	}
	return addresses
}

func (q *queues) holdsFor(address ledger.Address) bool { return q.byPayer.at(q.key(address)) != 0 }

func (q *queues) doubts(address ledger.Address) bool {
	return q.isDoubted[q.byPayer.at(q.key(address))]
}

// find returns nil for a transfer that is not waiting.
func (q *queues) find(id wire.Hash) (slot, *entry) {
	if i := q.byID.at(q.key(id)); i != 0 && q.entries.at(i).id == id {
		return i, q.entries.at(i)
	}
	return 0, nil
}

func (q *queues) held(address ledger.Address) (h holding) {
	for _, l := range q.lanesOf(address) {
		h.count, h.fees, h.amounts = h.count+int(l.count), h.fees+l.fees, h.amounts+l.amounts
	}
	return h
}

// item returns a copy that shares no memory with the queues, but for a bundle, which never changes.
func (q *queues) item(e *entry) item {
	it := item{id: e.id, schedule: e.schedule, transfer: ledger.Transfer{
		Payer: q.lanes.at(e.lane).address, Payee: e.payee, Amount: e.amount, Fee: e.fee,
		ExpiresAtMs: e.expiresAtMs, Reference: e.reference, Signature: e.signature,
	}}
	if e.amount == 0 {
		it.transfer.Bundle = q.bundles[e.id].Bundle
	}
	if e.memo != 0 {
		m := q.memos.at(e.memo)
		it.transfer.Memo = slices.Clone(m.bytes[:m.length])
	}
	return it
}

// add reports false if the key of the id or of the payer is another's.
func (q *queues) add(it *item) bool {
	t := &it.transfer
	idKey, payerKey := q.key(it.id), q.key(t.Payer)
	first := q.byPayer.at(payerKey)
	if q.byID.at(idKey) != 0 || first != 0 && q.lanes.at(first).address != t.Payer {
		return false
	}
	owner := q.laneIn(t.Payer, it.bucket)
	if owner == 0 {
		owner = q.lanes.put(lane{address: t.Payer, bucket: it.bucket, sibling: first})
		if q.byPayer.put(payerKey, owner); q.isDoubted[first] {
			q.isDoubted[owner] = true
		}
		q.lineOf(owner).pushBack(owner, q.laneLinks)
		heap.Push(&q.weakest, owner)
	}
	e := entry{
		id: it.id, schedule: it.schedule, lane: owner, payee: t.Payee, amount: t.Amount, fee: t.Fee,
		expiresAtMs: t.ExpiresAtMs, reference: t.Reference, signature: t.Signature,
	}
	if e.cameAfter = q.blocks; it.cameAfter != nil {
		e.cameAfter = *it.cameAfter
	}
	if len(t.Memo) > 0 {
		m := memo{length: uint8(len(t.Memo))}
		copy(m.bytes[:], t.Memo)
		e.memo = q.memos.put(m)
		q.memoCount++
		q.placesIn[it.bucket]++
	}
	s := sizeOf(t)
	if t.Amount == 0 {
		q.bundles[it.id] = bundled{t.Bundle, s}
	}
	q.placesIn[it.bucket] += s.weight
	q.weight += int(s.weight)
	i, l := q.entries.put(e), q.lanes.at(owner)
	q.noteArrival(i)
	q.countPayees(&e, 1)
	q.byID.put(idKey, i)
	q.newest.add(i)
	l.entries.pushBack(i, q.entryLinks)
	if l.count += s.weight; q.isDoubted[owner] {
		q.doubtedCount += int(s.weight)
	}
	if l.fees += t.Fee; l.bucket > q.lowest {
		l.amounts += s.amount
	}
	heap.Fix(&q.weakest, int(l.rank))
	return true
}

func (q *queues) remove(i slot) {
	e := *q.entries.at(i)
	l, s := q.lanes.at(e.lane), q.sizeOf(&e)
	q.countPayees(&e, -1)
	if q.byID.delete(q.key(e.id)); e.amount == 0 {
		delete(q.bundles, e.id)
	}
	l.entries.remove(i, q.entryLinks)
	if q.entries.free(i); q.isDoubted[e.lane] {
		q.doubtedCount -= int(s.weight)
	}
	if e.memo != 0 {
		q.memos.free(e.memo)
		q.memoCount--
		q.placesIn[l.bucket]--
	}
	q.placesIn[l.bucket] -= s.weight
	q.weight -= int(s.weight)
	if l.fees -= e.fee; l.bucket > q.lowest {
		l.amounts -= s.amount
	}
	if l.count -= s.weight; l.count > 0 {
		heap.Fix(&q.weakest, int(l.rank))
	} else {
		q.removeLane(e.lane)
	}
}

func (q *queues) removeLane(i slot) {
	l := q.lanes.at(i)
	switch key := q.key(l.address); {
	case q.byPayer.at(key) != i:
		for _, other := range q.lanesOf(l.address) {
			if other.sibling == i {
				other.sibling = l.sibling
			}
		}
	case l.sibling != 0:
		q.byPayer.put(key, l.sibling)
	default:
		q.byPayer.delete(key)
	}
	q.lineOf(i).remove(i, q.laneLinks)
	delete(q.isDoubted, i)
	heap.Remove(&q.weakest, int(l.rank))
	q.lanes.free(i)
}
