package mempool

import (
	"container/heap"
	"hash/maphash"
	"iter"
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
}

// tenths is an uptime in tenths of a second. Four bytes of them last thirteen years.
type tenths uint32

func tenthsOf(ms uint64) tenths { return tenths(ms / 100) }

// schedule says when a transfer came, and when it is next offered to peers.
type schedule struct {
	offerAt   tenths
	cameAfter uint16 // The count of blocks then.
	offers    uint8
	local     bool // It is from a client or an orphaned block, so this node may be the only one that has it.
}

// entry is a waiting transfer.
type entry struct {
	expiresAtMs uint64
	schedule
	links      // In its lane.
	lane, memo slot

	id          wire.Hash
	payee       ledger.Address
	amount, fee ledger.Amount
	reference   ledger.Reference
	signature   ledger.Signature
}

func (e *entry) liveAt(timeMs uint64) bool {
	return (&ledger.Transfer{ExpiresAtMs: e.expiresAtMs}).LiveAt(timeMs)
}

type memo struct {
	length uint8
	bytes  [ledger.MemoBytesMax]byte
}

// lane is one account's waiting transfers in one fee bucket, oldest first.
type lane struct {
	address       ledger.Address
	fees, amounts ledger.Amount // As in a holding.
	entries       list
	count         int32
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
	// memoCount is how many entries have a memo.
	memoCount int

	// The keys are hashes under a secret seed, at a third of the memory. Each look-up compares the
	// whole id or address, and the rare newcomer whose key is taken is turned away.
	seed          maphash.Seed
	byID, byPayer map[uint64]slot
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
	stranded []slot
	// cloggedBlocks is how many in a row had room and left a crowd, and hand is where the rotation has got to. Likewise.
	cloggedBlocks int
	hand          slot
	// arrivals counts the newcomers of a clog, and arrivedAs has each one's number, by slot.
	arrivals  uint32
	arrivedAs []uint32
}

func newQueues(minFee ledger.Amount) *queues {
	q := &queues{
		seed: maphash.MakeSeed(), byID: map[uint64]slot{}, byPayer: map[uint64]slot{}, isDoubted: map[slot]bool{},
		lowest: bucketOf(minFee), credible: buckets - 1,
	}
	q.weakest.lanes = &q.lanes
	return q
}

func (q *queues) key(name [32]byte) uint64 { return maphash.Comparable(q.seed, name) }
func (q *queues) len() int                 { return len(q.byID) }
func (q *queues) entryLinks(i slot) *links { return &q.entries.at(i).links }
func (q *queues) laneLinks(i slot) *links  { return &q.lanes.at(i).links }

// places counts a transfer with a memo twice, because it takes nearly twice the memory.
func (q *queues) places() int { return q.len() + q.memoCount }

// bytes is the memory in use, indexes included. A test holds the figures to the heap.
func (q *queues) bytes() int { return 220*q.len() + 125*q.weakest.Len() + 165*q.memoCount }

func (q *queues) lineOf(i slot) *list {
	if q.isDoubted[i] {
		return &q.doubted
	}
	return &q.lines[q.lanes.at(i).bucket]
}

// lanesOf yields an account's lanes. It nearly always has one at most.
func (q *queues) lanesOf(address ledger.Address) iter.Seq2[slot, *lane] {
	return func(yield func(slot, *lane) bool) {
		for i := q.byPayer[q.key(address)]; i != 0 && q.lanes.at(i).address == address; i = q.lanes.at(i).sibling {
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
	for _, i := range q.byPayer {
		if len(addresses) == countMax {
			break
		} else if !q.isDoubted[i] {
			addresses = append(addresses, q.lanes.at(i).address)
		}
	}
	return addresses
}

func (q *queues) holdsFor(address ledger.Address) bool { return q.byPayer[q.key(address)] != 0 }

func (q *queues) doubts(address ledger.Address) bool { return q.isDoubted[q.byPayer[q.key(address)]] }

// find returns nil for a transfer that is not waiting.
func (q *queues) find(id wire.Hash) (slot, *entry) {
	if i := q.byID[q.key(id)]; i != 0 && q.entries.at(i).id == id {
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

// item returns a copy that shares no memory with the queues.
func (q *queues) item(e *entry) item {
	it := item{id: e.id, schedule: e.schedule, transfer: ledger.Transfer{
		Payer: q.lanes.at(e.lane).address, Payee: e.payee, Amount: e.amount, Fee: e.fee,
		ExpiresAtMs: e.expiresAtMs, Reference: e.reference, Signature: e.signature,
	}}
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
	first := q.byPayer[payerKey]
	if q.byID[idKey] != 0 || first != 0 && q.lanes.at(first).address != t.Payer {
		return false
	}
	owner := q.laneIn(t.Payer, it.bucket)
	if owner == 0 {
		owner = q.lanes.put(lane{address: t.Payer, bucket: it.bucket, sibling: first})
		if q.byPayer[payerKey] = owner; q.isDoubted[first] {
			q.isDoubted[owner] = true
		}
		q.lineOf(owner).pushBack(owner, q.laneLinks)
		heap.Push(&q.weakest, owner)
	}
	e := entry{
		id: it.id, schedule: it.schedule, lane: owner, payee: t.Payee, amount: t.Amount, fee: t.Fee,
		expiresAtMs: t.ExpiresAtMs, reference: t.Reference, signature: t.Signature,
	}
	if e.cameAfter = q.blocks; len(t.Memo) > 0 {
		m := memo{length: uint8(len(t.Memo))}
		copy(m.bytes[:], t.Memo)
		e.memo = q.memos.put(m)
		q.memoCount++
		q.placesIn[it.bucket]++
	}
	q.placesIn[it.bucket]++
	i, l := q.entries.put(e), q.lanes.at(owner)
	q.noteArrival(i)
	q.byID[idKey] = i
	l.entries.pushBack(i, q.entryLinks)
	if l.count++; q.isDoubted[owner] {
		q.doubtedCount++
	}
	if l.fees += t.Fee; l.bucket > q.lowest {
		l.amounts += t.Amount
	}
	heap.Fix(&q.weakest, int(l.rank))
	return true
}

func (q *queues) remove(i slot) {
	e := *q.entries.at(i)
	l := q.lanes.at(e.lane)
	delete(q.byID, q.key(e.id))
	l.entries.remove(i, q.entryLinks)
	if q.entries.free(i); q.isDoubted[e.lane] {
		q.doubtedCount--
	}
	if e.memo != 0 {
		q.memos.free(e.memo)
		q.memoCount--
		q.placesIn[l.bucket]--
	}
	q.placesIn[l.bucket]--
	if l.fees -= e.fee; l.bucket > q.lowest {
		l.amounts -= e.amount
	}
	if l.count--; l.count > 0 {
		heap.Fix(&q.weakest, int(l.rank))
	} else {
		q.removeLane(e.lane)
	}
}

func (q *queues) removeLane(i slot) {
	l := q.lanes.at(i)
	switch key := q.key(l.address); {
	case q.byPayer[key] != i:
		for _, other := range q.lanesOf(l.address) {
			if other.sibling == i {
				other.sibling = l.sibling
			}
		}
	case l.sibling != 0:
		q.byPayer[key] = l.sibling
	default:
		delete(q.byPayer, key)
	}
	q.lineOf(i).remove(i, q.laneLinks)
	delete(q.isDoubted, i)
	heap.Remove(&q.weakest, int(l.rank))
	q.lanes.free(i)
}

// bid is the fee that the newest entry of a lane counts as paying.
func (q *queues) bid(l *lane) ledger.Amount {
	return q.counted(q.entries.at(l.entries.last).fee, l.bucket)
}

// counted is less than the fee for a transfer that waits below its fee's own bucket.
func (q *queues) counted(fee ledger.Amount, in bucket) ledger.Amount {
	if bucketOf(fee) > in {
		return (in + 1).leastFee() - 1
	}
	return fee
}

// victim returns the entry that must give way to a newcomer, or zero if none must. That is the newest of a doubted
// payer, or one that is stranded, or the next in a clogged pool, or else the newest of the longest lane in the lowest bucket.
// The last gives way to twice its fee; or to an equal fee, if its lane would still be as long as the newcomer's. One who is
// displaced pays nothing, so a smaller step would let a place be relayed for free many times.
// Failing those, it is a bid that blocks pass over.
func (q *queues) victim(it *item) slot {
	if q.doubted.last != 0 {
		return q.lanes.at(q.doubted.last).entries.last
	}
	if stranded := q.strandedVictim(); stranded != 0 {
		return stranded
	}
	if q.clogged() {
		return q.nextInRotation(it.transfer.Payer)
	}
	if q.weakest.Len() == 0 || q.weakest.at(0).bucket > it.bucket {
		return q.passedOverVictim(it.bucket)
	}
	weakest, count := q.weakest.at(0), int32(1)
	if own := q.laneIn(it.transfer.Payer, it.bucket); own != 0 {
		count += q.lanes.at(own).count
	}
	if weakest.count > count || it.bucket > weakest.bucket && it.transfer.Fee/2 >= q.bid(weakest) {
		return weakest.entries.last
	}
	return q.passedOverVictim(it.bucket)
}

// inTurn yields the highest bucket first. Of each it yields every payer's oldest entry, then every
// payer's second, and so on. Last it does the same for the payers who are doubted.
func (q *queues) inTurn() iter.Seq2[slot, *entry] {
	return func(yield func(slot, *entry) bool) {
		for b := len(q.lines) - 1; b >= 0; b-- {
			if q.lines[b].first != 0 && !q.inRounds(&q.lines[b], yield) {
				return
			}
		}
		q.inRounds(&q.doubted, yield)
	}
}

func (q *queues) inRounds(line *list, yield func(slot, *entry) bool) (more bool) {
	var following []slot
	visit := func(i slot) bool {
		e := q.entries.at(i)
		if e.next != 0 {
			following = append(following, e.next)
		}
		return yield(i, e)
	}
	for p := line.first; p != 0; p = q.lanes.at(p).next {
		if !visit(q.lanes.at(p).entries.first) {
			return false
		}
	}
	for len(following) > 0 {
		round := following
		following = round[:0] // It never overtakes the reading.
		for _, i := range round {
			if !visit(i) {
				return false
			}
		}
	}
	return true
}

// laneHeap implements heap.Interface. On top is the longest lane of the lowest bucket.
type laneHeap struct {
	lanes *slab[lane]
	slots []slot
}

func (h *laneHeap) at(rank int) *lane { return h.lanes.at(h.slots[rank]) }
func (h *laneHeap) Len() int          { return len(h.slots) }

func (h *laneHeap) Less(i, j int) bool {
	a, b := h.at(i), h.at(j)
	return a.bucket < b.bucket || a.bucket == b.bucket && a.count > b.count
}

func (h *laneHeap) Swap(i, j int) {
	h.slots[i], h.slots[j] = h.slots[j], h.slots[i]
	h.at(i).rank, h.at(j).rank = int32(i), int32(j)
}

func (h *laneHeap) Push(x any) {
	owner, _ := x.(slot)
	h.lanes.at(owner).rank = int32(len(h.slots))
	h.slots = append(h.slots, owner)
}

func (h *laneHeap) Pop() any {
	h.slots = h.slots[:len(h.slots)-1]
	return nil // Whoever removes a lane has it already.
}
