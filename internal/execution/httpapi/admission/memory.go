package admission

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
)

// memory is the budget of all connections. It does no I/O, except to call evict, outside its lock.
type memory struct {
	budget func() int

	mu          sync.Mutex
	connections int
	bytes       int // Of all connections.
	idle        memoryShare
	holders     map[*memoryShare]struct{} // The clients that have a connection which is not idle.
	subnets     int                       // How many subnets those are in.
}

// memoryShare is the connections of one client, or all the idle ones, in the order in which they joined.
type memoryShare struct {
	bytes    int
	accounts list.List
	subnet   *subnetMemory
}

// subnetMemory sums the shares of one subnet's clients.
type subnetMemory struct{ bytes, holders int }

func (s *memoryShare) add(bytes int) {
	s.bytes += bytes
	s.subnet.bytes += bytes
}

// The stages of a connection's present call.
const (
	unanswered = iota // Or there is no call.
	answering         // It can no longer be told anything else.
	refused           // It has lost its room, and net/http may not use the socket again.
)

// victimSearchMax is how many of a client's newest connections are searched for one that can still be told busy.
const victimSearchMax = 64

// account is what one connection is charged.
type account struct {
	evict func()
	stage atomic.Int32

	share *memoryShare // Nil once the connection is closed.
	entry *list.Element

	request, lastRead, answer int
}

func (a *account) bytes() int { return connectionBytes + a.request + a.answer }

func newMemory(budget func() int) *memory {
	return &memory{budget: budget, idle: memoryShare{subnet: new(subnetMemory)}, holders: map[*memoryShare]struct{}{}}
}

func (m *memory) open(a *account, owner *memoryShare) {
	m.mu.Lock()
	defer m.unlockWithinBudget()
	m.connections++
	m.join(a, owner)
}

// received charges for bytes that have been read. If the connection was idle, it is its peer's again.
// Only bytes that went into net/http's buffer can belong to the next request.
func (m *memory) received(a *account, peer *memoryShare, cost int, buffered bool) {
	m.mu.Lock()
	defer m.unlockWithinBudget()
	if a.share == &m.idle {
		m.move(a, peer)
	}
	m.debit(a, a.request+cost, a.answer)
	if a.lastRead = 0; buffered {
		a.lastRead = cost
	}
}

// assign gives a connection to the client whose call it now carries.
func (m *memory) assign(a *account, owner *memoryShare) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.move(a, owner)
}

// rest ends a call. The last read stays charged, because it may hold the beginning of the next request.
func (m *memory) rest(a *account) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.debit(a, a.lastRead, 0)
	m.move(a, &m.idle)
}

// forget ends the charge for bytes that were received, and are no longer held.
func (m *memory) forget(a *account, cost int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.debit(a, max(a.request-cost, a.lastRead), a.answer)
}

// reserve charges for an answer, in place of the last one. It refuses one that does not fit, if
// room for it could only come from the same client's other calls.
func (m *memory) reserve(a *account, size int) bool {
	m.mu.Lock()
	defer m.unlockWithinBudget()
	m.debit(a, a.request, size)
	if size > connectionBytes && m.bytes-m.idle.bytes > m.budget() && m.heaviest() == a.share {
		m.debit(a, a.request, 0)
		return false
	}
	return a.share != nil
}

// roomy reports whether a call may stay without working. Such calls leave some of the budget
// for the others, so that a client's long polls do not shut out its own transfers. A client with
// less than an equal share may always stay, and its room is taken from whoever has most.
func (m *memory) roomy(a *account, stay Stay) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	room := m.budget() * int(stay) / 32
	return a.share != nil && (m.bytes-m.idle.bytes <= room || a.share.bytes*a.share.subnet.holders*m.subnets <= room)
}

func (m *memory) close(a *account) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.remove(a)
}

func (m *memory) usage() Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Usage{Connections: m.connections, Bytes: m.bytes}
}

// unlockWithinBudget evicts the connection that has been idle longest, or else the newest of the
// client that holds most, since work that has been accepted comes first.
func (m *memory) unlockWithinBudget() {
	var victims []*account
	for m.bytes > m.budget() {
		entry := m.idle.accounts.Front()
		if entry == nil {
			entry = m.heaviest().victim()
		}
		victim := entry.Value.(*account)
		victim.stage.CompareAndSwap(unanswered, refused) // Or its answer could begin before it is evicted, and be cut off.
		victims = append(victims, victim)
		m.remove(victim)
	}
	m.mu.Unlock()
	for _, victim := range victims {
		victim.evict()
	}
}

func (s *memoryShare) victim() *list.Element {
	for entry, left := s.accounts.Back(), victimSearchMax; entry != nil && left > 0; entry, left = entry.Prev(), left-1 {
		if entry.Value.(*account).stage.Load() == unanswered {
			return entry
		}
	}
	return s.accounts.Back()
}

// heaviest returns the client that holds most, in the subnet that holds most.
func (m *memory) heaviest() (most *memoryShare) {
	for share := range m.holders {
		if most == nil || cmp.Or(share.subnet.bytes-most.subnet.bytes, share.bytes-most.bytes) > 0 {
			most = share
		}
	}
	return most
}

func (m *memory) debit(a *account, request, answer int) {
	if a.share != nil {
		more := request - a.request + answer - a.answer
		a.request, a.answer = request, answer
		a.share.add(more)
		m.bytes += more
	}
}

func (m *memory) move(a *account, to *memoryShare) {
	if a.share != nil && a.share != to {
		m.leave(a)
		m.join(a, to)
	}
}

func (m *memory) remove(a *account) {
	if a.share != nil {
		m.leave(a)
		m.connections--
	}
}

func (m *memory) join(a *account, share *memoryShare) {
	a.share, a.entry = share, share.accounts.PushBack(a)
	share.add(a.bytes())
	m.bytes += a.bytes()
	if share != &m.idle && share.accounts.Len() == 1 {
		m.holders[share] = struct{}{}
		if share.subnet.holders++; share.subnet.holders == 1 {
			m.subnets++
		}
	}
}

func (m *memory) leave(a *account) {
	a.share.accounts.Remove(a.entry)
	m.bytes -= a.bytes()
	if a.share.add(-a.bytes()); a.share != &m.idle && a.share.accounts.Len() == 0 {
		delete(m.holders, a.share)
		if a.share.subnet.holders--; a.share.subnet.holders == 0 {
			m.subnets--
		}
	}
	a.share, a.entry = nil, nil
}
