package state

import (
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Errors of a snapshot.
var (
	ErrClosed  = errors.New("the snapshot is closed")
	ErrNoChunk = errors.New("no chunk starts in that subtree")
)

// Snapshot is a state that is pinned on disk. Unlike a view, it costs no more as
// the chain moves on: it keeps its own tree in memory, 50 MB at most, and stops the
// store from dropping the rows that it reads. It is safe for concurrent use, and
// must be closed before the store.
type Snapshot struct {
	store      *Store
	generation uint64
	tree       *tree
	steps      []step

	mu   sync.Mutex
	disk *pebble.Snapshot // Nil once closed.
}

// Pin returns v as a snapshot.
func (v *View) Pin() (*Snapshot, error) {
	top, err := v.tree()
	if err != nil {
		return nil, err
	}
	s := v.store
	s.mu.RLock()
	defer s.mu.RUnlock()
	steps, err := v.steps()
	if err != nil {
		return nil, err
	}
	return &Snapshot{store: s, generation: v.generation, tree: top, steps: steps, disk: s.db.NewSnapshot()}, nil
}

// Close lets reads under way finish, and fails later ones. A second call does nothing.
func (p *Snapshot) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.disk == nil {
		return nil
	}
	pinned := p.disk
	p.disk = nil
	return pinned.Close()
}

func (p *Snapshot) cursor() (*cursor, error) {
	s := p.store
	s.mu.RLock()
	defer s.mu.RUnlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.disk == nil {
		return nil, ErrClosed
	}
	if p.generation != s.generation {
		return nil, ErrReplaced
	}
	return openCursor(s.db, p.disk, s.slot, p.steps)
}

// Root is the StateRoot of a header.
func (p *Snapshot) Root() wire.Hash { return p.tree.root().Hash }

// Balance is zero for an unused address.
func (p *Snapshot) Balance(address ledger.Address) (balance ledger.Amount, err error) {
	err = withCursor(p.cursor, func(c *cursor) { balance = c.balance(address) })
	return balance, err
}

// Chunk returns the first chunk in a subtree that [Import.Wanted] named. The
// subtree may come from a hostile peer: the work is that of one chunk at most.
func (p *Snapshot) Chunk(wanted Subtree) (*Chunk, error) {
	if !wanted.valid() {
		return nil, ErrNoChunk
	}
	var chunk *Chunk
	if err := withCursor(p.cursor, func(c *cursor) { chunk = p.firstChunk(c, wanted) }); err != nil {
		return nil, err
	}
	if chunk == nil {
		return nil, ErrNoChunk
	}
	return chunk, nil
}

func (p *Snapshot) firstChunk(c *cursor, wanted Subtree) *Chunk {
	chunk := new(Chunk)
	summary := p.tree.root()
	for summary.Accounts > ChunkAccountsMax {
		at := chunk.Subtree
		halves := [2]Summary{c.summary(p.tree, at.child(0)), c.summary(p.tree, at.child(1))}
		var side byte
		if at.Depth < wanted.Depth {
			side = sideOf(wanted.Prefix[:], at.Depth)
		} else if halves[0].Accounts == 0 {
			side = 1
		}
		chunk.Subtree, summary = at.child(side), halves[side]
		chunk.Siblings = append(chunk.Siblings, halves[1-side])
	}
	if summary.Accounts == 0 || chunk.Subtree.Depth < wanted.Depth {
		return nil
	}
	chunk.Rows = c.rows(chunk.Subtree, summary.Accounts)
	return chunk
}

// Audit is what a full recomputation found.
type Audit struct {
	Root     wire.Hash
	Accounts uint64
	Supply   ledger.Amount
}

// Audit reads every account and hashes the whole tree again. It fails if the root,
// or any stored summary, is not what the accounts give. The caller checks the supply.
func (v *View) Audit(ctx context.Context) (Audit, error) {
	top, err := v.tree()
	if err != nil {
		return Audit{}, err
	}
	var report Audit
	err = withCursor(v.cursor, func(c *cursor) {
		a := auditor{cursor: c, tree: top}
		root := a.recompute(ctx, Subtree{})
		report = Audit{Root: root.Hash, Accounts: root.Accounts, Supply: a.supply}
	})
	return report, errors.Join(err, ctx.Err())
}

type auditor struct {
	cursor *cursor
	tree   *tree
	supply ledger.Amount
}

// recompute trusts the stored counts only to cut the work into pieces that fit in memory.
func (a *auditor) recompute(ctx context.Context, at Subtree) (found Summary) {
	if ctx.Err() != nil {
		return found
	}
	if accounts := a.cursor.summary(a.tree, at).Accounts; accounts > ChunkAccountsMax {
		found = join(a.recompute(ctx, at.child(0)), a.recompute(ctx, at.child(1)))
	} else {
		all := a.cursor.rows(at, accounts)
		for i := range all.count() {
			var fits bool
			if a.supply, fits = a.supply.Add(all.balance(i)); !fits {
				a.cursor.corrupt("%w: their sum overflows", ErrNotConserved)
			}
		}
		found = summarize(at, all, a.compare)
	}
	if ctx.Err() == nil {
		a.compare(at, found)
	}
	return found
}

func (a *auditor) compare(at Subtree, found Summary) {
	if stored := a.cursor.summary(a.tree, at); stored != found {
		a.cursor.corrupt("subtree %s hashes to %v, and is stored as %v", at, found, stored)
	}
}
