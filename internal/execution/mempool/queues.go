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
	schedule
}

// schedule says when a transfer is next offered to peers.
type schedule struct {
	offerMs uint64
	offers  uint8
	local   bool // A client gave it to this node, which may be the only one that has it.
}

// entry is a waiting transfer.
type entry struct {
	expiresAtMs uint64
	schedule
	links       // Among its payer's.
	payer, memo slot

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

// payer is one account's waiting transfers, oldest first.
type payer struct {
	address ledger.Address
	fees    ledger.Amount // What the entries will cost, whatever their outcomes.
	entries list
	count   int32
	rank    int32 // The index in queues.largest.
	links         // In its line.
}

// queues indexes the waiting transfers by id, by payer in turn, and by who holds most.
// It has no lock, clock or I/O.
type queues struct {
	entries slab[entry]
	memos   slab[memo]
	payers  slab[payer]

	// The keys are hashes under a secret seed, at a third of the memory. Each look-up compares the
	// whole id or address, and the rare newcomer whose key is taken is turned away.
	seed          maphash.Seed
	byID, byPayer map[uint64]slot
	turns         list // Whoever was served longest ago is first.
	largest       payerHeap

	// doubted is the line of payers whose transfers came back from orphaned blocks, and who are not
	// known to have money on this chain. They are served last, and displaced first.
	doubted   list
	isDoubted map[slot]bool
}

func newQueues() *queues {
	q := &queues{
		seed: maphash.MakeSeed(), byID: map[uint64]slot{}, byPayer: map[uint64]slot{}, isDoubted: map[slot]bool{},
	}
	q.largest.payers = &q.payers
	return q
}

func (q *queues) key(name [32]byte) uint64 { return maphash.Comparable(q.seed, name) }
func (q *queues) len() int                 { return len(q.byID) }
func (q *queues) entryLinks(i slot) *links { return &q.entries.at(i).links }
func (q *queues) payerLinks(i slot) *links { return &q.payers.at(i).links }

func (q *queues) lineOf(owner slot) *list {
	if q.isDoubted[owner] {
		return &q.doubted
	}
	return &q.turns
}

// requeue sends an account, if it has anything waiting, to the back of the line that it now belongs in.
func (q *queues) requeue(address ledger.Address, doubted bool) {
	if q.held(address).count == 0 {
		return
	}
	owner := q.byPayer[q.key(address)]
	q.lineOf(owner).remove(owner, q.payerLinks)
	if delete(q.isDoubted, owner); doubted {
		q.isDoubted[owner] = true
	}
	q.lineOf(owner).pushBack(owner, q.payerLinks)
}

func (q *queues) doubts(address ledger.Address) bool { return q.isDoubted[q.byPayer[q.key(address)]] }

// find returns nil for a transfer that is not waiting.
func (q *queues) find(id wire.Hash) (slot, *entry) {
	if i := q.byID[q.key(id)]; i != 0 && q.entries.at(i).id == id {
		return i, q.entries.at(i)
	}
	return 0, nil
}

// held returns what an account has waiting, which is the zero payer if nothing.
func (q *queues) held(address ledger.Address) payer {
	if i := q.byPayer[q.key(address)]; i != 0 && q.payers.at(i).address == address {
		return *q.payers.at(i)
	}
	return payer{}
}

// item returns a copy that shares no memory with the queues.
func (q *queues) item(e *entry) item {
	it := item{id: e.id, schedule: e.schedule, transfer: ledger.Transfer{
		Payer: q.payers.at(e.payer).address, Payee: e.payee, Amount: e.amount, Fee: e.fee,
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
	owner := q.byPayer[payerKey]
	if q.byID[idKey] != 0 || owner != 0 && q.payers.at(owner).address != t.Payer {
		return false
	}
	if owner == 0 {
		owner = q.payers.put(payer{address: t.Payer})
		q.byPayer[payerKey] = owner
		q.turns.pushBack(owner, q.payerLinks)
		heap.Push(&q.largest, owner)
	}
	e := entry{
		id: it.id, schedule: it.schedule, payer: owner, payee: t.Payee, amount: t.Amount, fee: t.Fee,
		expiresAtMs: t.ExpiresAtMs, reference: t.Reference, signature: t.Signature,
	}
	if len(t.Memo) > 0 {
		m := memo{length: uint8(len(t.Memo))}
		copy(m.bytes[:], t.Memo)
		e.memo = q.memos.put(m)
	}
	i, p := q.entries.put(e), q.payers.at(owner)
	q.byID[idKey] = i
	p.entries.pushBack(i, q.entryLinks)
	p.count++
	p.fees += t.Fee
	heap.Fix(&q.largest, int(p.rank))
	return true
}

func (q *queues) remove(i slot) {
	e := *q.entries.at(i)
	p := q.payers.at(e.payer)
	delete(q.byID, q.key(e.id))
	p.entries.remove(i, q.entryLinks)
	q.entries.free(i)
	if e.memo != 0 {
		q.memos.free(e.memo)
	}
	p.count--
	p.fees -= e.fee
	if p.count > 0 {
		heap.Fix(&q.largest, int(p.rank))
		return
	}
	delete(q.byPayer, q.key(p.address))
	q.lineOf(e.payer).remove(e.payer, q.payerLinks)
	delete(q.isDoubted, e.payer)
	heap.Remove(&q.largest, int(p.rank))
	q.payers.free(e.payer)
}

// serve removes an entry that a block included, and sends its payer to the back of the line.
func (q *queues) serve(i slot) {
	q.requeue(q.payers.at(q.entries.at(i).payer).address, false)
	q.remove(i)
}

// displace makes room for t by removing the newest entry of a doubted payer, or else of the largest, if
// that would still leave it holding as many as t's payer will. Between equals it takes twice the fee.
// One who is displaced pays nothing, so a smaller step would let a place be relayed for free many times.
func (q *queues) displace(t *ledger.Transfer) bool {
	if q.doubted.last != 0 {
		q.remove(q.payers.at(q.doubted.last).entries.last)
		return true
	}
	if q.largest.Len() == 0 {
		return false
	}
	top, count := q.largest.at(0), q.held(t.Payer).count+1
	outbid := top.count == count && t.Fee/2 >= q.entries.at(top.entries.last).fee
	if top.count <= count && !outbid {
		return false
	}
	q.remove(top.entries.last)
	return true
}

// inTurn yields every payer's oldest entry, then every payer's second, and so on. Then it does the
// same for the payers who are doubted.
func (q *queues) inTurn() iter.Seq2[slot, *entry] {
	return func(yield func(slot, *entry) bool) { _ = q.inRounds(&q.turns, yield) && q.inRounds(&q.doubted, yield) }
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
	for p := line.first; p != 0; p = q.payers.at(p).next {
		if !visit(q.payers.at(p).entries.first) {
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

// payerHeap implements heap.Interface, with the payer who holds most on top, and of equals the one who pays least.
type payerHeap struct {
	payers *slab[payer]
	slots  []slot
}

func (h *payerHeap) at(rank int) *payer { return h.payers.at(h.slots[rank]) }
func (h *payerHeap) Len() int           { return len(h.slots) }

func (h *payerHeap) Less(i, j int) bool {
	a, b := h.at(i), h.at(j)
	return a.count > b.count || a.count == b.count && a.fees < b.fees
}

func (h *payerHeap) Swap(i, j int) {
	h.slots[i], h.slots[j] = h.slots[j], h.slots[i]
	h.at(i).rank, h.at(j).rank = int32(i), int32(j)
}

func (h *payerHeap) Push(x any) {
	owner, _ := x.(slot)
	h.payers.at(owner).rank = int32(len(h.slots))
	h.slots = append(h.slots, owner)
}

func (h *payerHeap) Pop() any {
	h.slots = h.slots[:len(h.slots)-1]
	return nil // Whoever removes a payer has it already.
}
