package pool

import (
	"container/heap"
	"iter"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// entry is a waiting transfer. Its id and transfer never change, so they may be read without a lock.
type entry struct {
	id       wire.Hash
	transfer ledger.Transfer

	local   bool // A client gave it to this node, which may be the only one that has it.
	offers  uint8
	offerMs uint64 // When to offer it to peers next.

	links[entry] // Among its payer's.
}

// payer is one account's waiting transfers, oldest first.
type payer struct {
	address ledger.Address
	entries list[entry, *entry]
	count   int
	fees    ledger.Amount // What the entries will cost, whatever their outcomes.
	rank    int           // The index in queues.largest.

	links[payer] // Among all payers.
}

// queues indexes the waiting transfers by id, by payer in turn, and by who holds most.
// It has no lock, clock or I/O.
type queues struct {
	byID    map[wire.Hash]*entry
	byPayer map[ledger.Address]*payer
	turns   list[payer, *payer] // Whoever was served longest ago is first.
	largest payerHeap
}

func newQueues() *queues {
	return &queues{byID: map[wire.Hash]*entry{}, byPayer: map[ledger.Address]*payer{}}
}

// held returns how many transfers an account has waiting, and the sum of their fees.
func (q *queues) held(address ledger.Address) (count int, fees ledger.Amount) {
	if p := q.byPayer[address]; p != nil {
		return p.count, p.fees
	}
	return 0, 0
}

func (q *queues) add(e *entry) {
	p := q.byPayer[e.transfer.Payer]
	if p == nil {
		p = &payer{address: e.transfer.Payer}
		q.byPayer[p.address] = p
		q.turns.pushBack(p)
		heap.Push(&q.largest, p)
	}
	q.byID[e.id] = e
	p.entries.pushBack(e)
	p.count++
	p.fees += e.transfer.Fee
	heap.Fix(&q.largest, p.rank)
}

func (q *queues) remove(e *entry) {
	p := q.byPayer[e.transfer.Payer]
	delete(q.byID, e.id)
	p.entries.remove(e)
	p.count--
	p.fees -= e.transfer.Fee
	if p.count > 0 {
		heap.Fix(&q.largest, p.rank)
		return
	}
	delete(q.byPayer, p.address)
	q.turns.remove(p)
	heap.Remove(&q.largest, p.rank)
}

// serve removes an entry that a block included, and sends its payer to the back of the line.
func (q *queues) serve(e *entry) {
	p := q.byPayer[e.transfer.Payer]
	q.turns.remove(p)
	q.turns.pushBack(p)
	q.remove(e)
}

// displace removes the newest entry of the largest payer, if that would still leave it holding as
// many as address will. Equals never displace each other, which would only churn.
func (q *queues) displace(address ledger.Address) bool {
	count, _ := q.held(address)
	if len(q.largest) == 0 || q.largest[0].count <= count+1 {
		return false
	}
	q.remove(q.largest[0].entries.last)
	return true
}

// inTurn yields every payer's oldest entry, then every payer's second, and so on.
func (q *queues) inTurn() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		var round []*entry
		for p := q.turns.first; p != nil; p = p.next {
			if !yield(p.entries.first) {
				return
			}
			if p.count > 1 {
				round = append(round, p.entries.first.next)
			}
		}
		for len(round) > 0 {
			following := round[:0]
			for _, e := range round {
				if !yield(e) {
					return
				}
				if e.next != nil {
					following = append(following, e.next)
				}
			}
			round = following
		}
	}
}

// payerHeap implements heap.Interface, with the payer who holds most on top.
type payerHeap []*payer

func (h *payerHeap) Len() int           { return len(*h) }
func (h *payerHeap) Less(i, j int) bool { return (*h)[i].count > (*h)[j].count }

func (h *payerHeap) Swap(i, j int) {
	payers := *h
	payers[i], payers[j] = payers[j], payers[i]
	payers[i].rank, payers[j].rank = i, j
}

func (h *payerHeap) Push(x any) {
	p, _ := x.(*payer)
	p.rank = len(*h)
	*h = append(*h, p)
}

func (h *payerHeap) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}

// list is a doubly linked list whose links live in its items. container/list would add an
// allocation and 48 bytes to each of a backlog's hundreds of thousands of entries.
type list[T any, P interface {
	*T
	neighbours() *links[T]
}] struct{ first, last *T }

type links[T any] struct{ previous, next *T }

func (l *links[T]) neighbours() *links[T] { return l }

func (l *list[T, P]) pushBack(item *T) {
	*P(item).neighbours() = links[T]{previous: l.last}
	if l.last == nil {
		l.first = item
	} else {
		P(l.last).neighbours().next = item
	}
	l.last = item
}

func (l *list[T, P]) remove(item *T) {
	at := P(item).neighbours()
	if at.previous == nil {
		l.first = at.next
	} else {
		P(at.previous).neighbours().next = at.next
	}
	if at.next == nil {
		l.last = at.previous
	} else {
		P(at.next).neighbours().previous = at.previous
	}
	*at = links[T]{}
}
