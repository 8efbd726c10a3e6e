package p2p

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
)

// heldBytesMax bounds the memory taken by what has arrived and is not yet handled: from all callers together, and again
// from all the hosts that we dialled. Windows cannot bound that. They count only bytes, and every subnet has its own.
//
// Honest hosts are read as fast as they send, or their handlers heed [Host.IsBacklogged].
const heldBytesMax = 24 << 20

// A budget is what the connections of one direction make the host hold. When that is too much, the subnet
// that accounts for most loses its dearest connection.
type budget struct {
	bytes      atomic.Int64
	extraBytes int64 // What a large machine allows beyond heldBytesMax.

	mu       sync.Mutex // Guards accounts. It is taken before any account's.
	accounts map[*account]bool
}

// An account is one connection's part of a budget.
type account struct {
	budget *budget
	subnet Subnet
	hangUp func() // For being the dearest.
	// life ends with the connection. Whatever waits on its behalf must end then too, or a subnet that keeps
	// connecting could leave any number waiting.
	life context.Context
	end  context.CancelFunc

	mu     sync.Mutex // Guards the fields below.
	bytes  int
	closed bool
}

func (b *budget) open(life context.Context, subnet Subnet, hangUp func()) *account {
	a := &account{budget: b, subnet: subnet, hangUp: hangUp}
	a.life, a.end = context.WithCancel(life)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.accounts == nil {
		b.accounts = map[*account]bool{}
	}
	b.accounts[a] = true
	return a
}

func accountOf(conn network.Conn) (a *account) {
	conn.As(&a)
	return a
}

// IsBacklogged reports whether a host's messages are piling up towards the point where a connection is closed.
// A handler that has been holding them back should then drop what it can do without.
func (h *Host) IsBacklogged(id PeerID) bool {
	return slices.ContainsFunc(h.libp2p.Network().ConnsToPeer(id), func(conn network.Conn) bool {
		b := accountOf(conn).budget
		return b.bytes.Load() > b.bytesMax()/2
	})
}

func (b *budget) bytesMax() int64 { return heldBytesMax + b.extraBytes }

// charge adds to what the connection makes us hold. It may close any connection of the budget, this one too.
func (a *account) charge(bytes int) {
	a.add(bytes)
	for a.budget.bytes.Load() > a.budget.bytesMax() {
		dearest := a.budget.shed()
		if dearest == nil {
			return
		}
		dearest.hangUp()
	}
}

func (a *account) refund(bytes int) { a.add(-bytes) }

func (a *account) add(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed {
		a.bytes += bytes
		a.budget.bytes.Add(int64(bytes))
	}
}

func (a *account) close() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.budget.remove(a)
}

// shed removes and returns the account that has to go, or nil if the budget is met by now.
func (b *budget) shed() *account {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes.Load() <= b.bytesMax() {
		return nil
	}
	ofSubnet, own := map[Subnet]int{}, map[*account]int{}
	for a := range b.accounts {
		a.mu.Lock()
		own[a], ofSubnet[a.subnet] = a.bytes, ofSubnet[a.subnet]+a.bytes
		a.mu.Unlock()
	}
	dearest := slices.MaxFunc(slices.Collect(maps.Keys(own)), func(x, y *account) int {
		return cmp.Or(ofSubnet[x.subnet]-ofSubnet[y.subnet], own[x]-own[y])
	})
	b.remove(dearest)
	return dearest
}

func (b *budget) remove(a *account) {
	delete(b.accounts, a)
	a.end()
	a.mu.Lock()
	defer a.mu.Unlock()
	b.bytes.Add(-int64(a.bytes))
	a.bytes, a.closed = 0, true
}
