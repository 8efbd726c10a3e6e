package state

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/spare"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file reads balances under the files' checksums alone. It needs no summary and no tree, but only the changes that
// lead to a view. What it reads is proved by a [sealer].

// readAtOnce is how many accounts are read under one look at the store, and named to the kernel together.
const readAtOnce = 128

// UnprovedBalances is for the mempool, which may admit a transfer on them, but refuse none. A draft then finds them in memory.
func (v *View) UnprovedBalances(addresses []ledger.Address) ([]ledger.Amount, error) {
	accounts := askedAccounts.Take(len(addresses))
	defer askedAccounts.Return(accounts)
	for i := range addresses {
		(*accounts)[i].Address = addresses[i]
	}
	return balancesOf(*accounts, v.readUnproved(*accounts))
}

var askedAccounts spare.Lists[account]

// readUnproved fills in accounts that have only their names.
func (v *View) readUnproved(accounts []account) error {
	from, dealt := source{db: v.store.db, chill: &v.store.chill}, byFirstByte(accounts)
	return from.inShares(len(accounts), func(c *cursor, _, first, end int) {
		for some := range slices.Chunk(dealt[first:end], readAtOnce) {
			if c.err == nil {
				c.readUnproved(v, some)
			}
		}
	})
}

// byFirstByte brings together the accounts of each file, since a name and its key begin alike. What the process and the
// kernel know of that file then stays in the processor's caches from one read to the next.
func byFirstByte(accounts []account) []*account {
	var next [1<<8 + 1]int32
	for i := range accounts {
		next[int(accounts[i].Address[0])+1]++
	}
	for first := range len(next) - 1 {
		next[first+1] += next[first]
	}
	dealt := make([]*account, len(accounts))
	for i := range accounts {
		place := &next[accounts[i].Address[0]]
		dealt[*place], *place = &accounts[i], *place+1
	}
	return dealt
}

func (c *cursor) readUnproved(v *View, accounts []*account) {
	s := v.store
	for _, a := range accounts {
		if a.record {
			a.key = Key(a.Address)
		} else {
			a.key = s.keyOf(a.Address)
		}
	}
	missing := make([]*account, 0, readAtOnce)
	s.mu.RLock()
	committed := s.committed
	c.disk, c.top = s.committedRows(), s.tree
	c.steps, c.err = v.steps()
	for _, a := range accounts {
		if a.record || !s.balances.get(a) {
			missing = append(missing, a)
		}
	}
	s.mu.RUnlock()

	c.readCommitted(missing)
	if s.mu.RLock(); c.err == nil && s.committed == committed {
		for _, a := range missing {
			if !a.record {
				s.balances.put(a)
			}
		}
	}
	s.mu.RUnlock()
	for _, a := range accounts {
		a.cross(c.steps)
	}
}

// readCommitted reads each account together with its counter, which lies beside it.
func (c *cursor) readCommitted(accounts []*account) {
	cold := c.chill.cold()
	for _, a := range accounts {
		if cold { // The hint is of all that the seal will read too, which takes that wait out of the block's way.
			c.hint(&a.key, (c.top.lookup(subtreeOf(a.key, residentDepth)).Accounts+pageWidth-1)/pageWidth)
		}
	}
	for _, a := range accounts {
		if c.err != nil {
			return
		}
		if c.all = c.all[:0].append(a.key, 0); !a.record {
			c.all = c.all.append(a.key.counter(), 0)
		}
		began := c.chill.begin(!cold || isProbe(&a.key))
		c.err = c.db.Explain(c.disk.Get(c.all, kindAccount, &c.buffer))
		c.chill.end(began)
		if a.Before = c.all.balance(0); !a.record {
			a.counted = c.all.balance(1)
		}
	}
}

// cross takes an account from the committed state along some steps, and leaves it unchanged from there.
func (a *account) cross(steps []step) {
	if balance, changed := balanceAfter(steps, &a.key); changed {
		a.Before = balance
	}
	for _, s := range steps {
		if s.hasRecords && !a.record {
			if counted, changed := s.balance(new(a.key.counter())); changed {
				a.counted = counted
			}
		}
	}
	a.After = a.Before
}
