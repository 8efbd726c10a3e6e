package state

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Errors of a snapshot.
var (
	ErrClosed  = errors.New("the snapshot is closed")
	ErrNoChunk = errors.New("no chunk starts in that subtree")
)

// Snapshot is a state that is pinned on disk. Unlike a view, it costs no more memory as
// the chain moves on: it keeps only its tree, and the changes that had not
// yet reached a file. The files that it reads keep their space. It is safe for concurrent use,
// and must be closed before the store.
type Snapshot struct {
	store      *Store
	generation uint64
	root       wire.Hash
	source     atomic.Pointer[source] // Nil once closed.
	reading    sync.RWMutex
}

// Pin returns v as a snapshot.
func (v *View) Pin() (*Snapshot, error) {
	top, err := v.tree()
	if err != nil {
		return nil, err
	}
	from, err := v.source(top)
	if err != nil {
		return nil, err
	}
	pinned := &Snapshot{store: v.store, generation: v.generation, root: v.Root()}
	pinned.source.Store(&from)
	return pinned, nil
}

// Past is a state whose rows may yet be asked for. Like a [Snapshot], it costs no more memory as the chain moves on, and
// keeps the space of its files. But it is made at no cost, since only the first read finds its tree, and it needs no closing.
type Past struct {
	store      *Store
	generation uint64
	source     func() (source, error)
}

// Past returns v in that form, or nil if v is.
func (v *View) Past() *Past {
	if v == nil {
		return nil
	}
	s, failure, summary := v.store, v.Seal(), v.top()
	s.mu.RLock()
	defer s.mu.RUnlock()
	steps, err := v.steps()
	from := source{db: s.db, disk: s.committedRows(), steps: steps, top: s.tree}
	return &Past{store: s, generation: v.generation, source: sync.OnceValues(func() (source, error) {
		if err = cmp.Or(failure, err); err == nil {
			from.top, err = s.treeAfter(from.top, steps, summary)
		}
		return from, err
	})}
}

func (p *Past) read(use func(*cursor)) error {
	if p.store.hasReplaced(p.generation) {
		return ErrReplaced
	}
	from, err := p.source()
	if err != nil {
		return err
	}
	return from.read(use)
}

// Held is [View.Held].
func (p *Past) Held(row ledger.Row) (held ledger.Amount, err error) {
	err = p.read(func(c *cursor) { held = c.balance(Key(row)) })
	return held, err
}

// ProveRow is [View.ProveRow].
func (p *Past) ProveRow(row ledger.Row) (siblings, leaf []byte, err error) {
	err = p.read(func(c *cursor) { siblings, leaf = c.prove(row) })
	return siblings, leaf, err
}

func (s *Store) hasReplaced(generation uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return generation != s.generation
}

// Close lets reads under way finish, and fails later ones. A second call does nothing.
func (p *Snapshot) Close() error {
	p.source.Store(nil)
	return nil
}

// Drain is Close, and returns once the reads under way have finished.
func (p *Snapshot) Drain() {
	p.reading.Lock()
	defer p.reading.Unlock()
	p.source.Store(nil)
}

func (p *Snapshot) read(use func(*cursor)) error {
	p.reading.RLock()
	defer p.reading.RUnlock()
	from := p.source.Load()
	switch {
	case from == nil:
		return ErrClosed
	case p.store.hasReplaced(p.generation):
		return ErrReplaced
	}
	return from.read(use)
}

// Root is the StateRoot of a header.
func (p *Snapshot) Root() wire.Hash { return p.root }

// Balance is zero for an unused address.
func (p *Snapshot) Balance(address ledger.Address) (balance ledger.Amount, err error) {
	err = p.read(func(c *cursor) { balance = c.balance(p.store.keyOf(address)) })
	return balance, err
}

// Chunk returns the first chunk in a subtree that [Import.Wanted] named. The
// subtree may come from a hostile peer: the work is that of one chunk at most.
func (p *Snapshot) Chunk(wanted Subtree) (*Chunk, error) {
	var chunk *Chunk
	if err := p.read(func(c *cursor) { chunk = c.firstChunk(wanted) }); err != nil {
		return nil, err
	}
	if chunk == nil {
		return nil, ErrNoChunk
	}
	return chunk, nil
}

// Each passes all the rows to use, in key order, a chunk at a time. Each chunk has been checked against the root.
func (p *Snapshot) Each(use func(rows []byte) error) error {
	for wanted := []Subtree{{}}; len(wanted) > 0 && !p.root.IsZero(); {
		at := wanted[len(wanted)-1]
		chunk, err := p.Chunk(at)
		if err != nil {
			return err
		}
		if err := chunk.Verify(p.root); err != nil {
			return p.store.db.Corrupt(err)
		}
		wanted = wanted[:len(wanted)-1]
		for depth := at.Depth + 1; depth <= chunk.Subtree.Depth; depth++ {
			if chunk.Siblings[depth-1].Accounts > 0 {
				wanted = append(wanted, chunk.sibling(depth))
			}
		}
		if err := use(chunk.Rows); err != nil {
			return err
		}
	}
	return nil
}

// findChunk goes down from the root to the first chunk in a subtree, which it returns without its rows, or nil.
func findChunk(summary Summary, wanted Subtree, halvesOf func(Subtree, Summary) [2]Summary) (*Chunk, Summary) {
	chunk := new(Chunk)
	for summary.Accounts > ChunkAccountsMax && chunk.Subtree.Depth < keyBits {
		at := chunk.Subtree
		halves := halvesOf(at, summary)
		var side byte
		if at.Depth < wanted.Depth {
			side = sideOf(wanted.Prefix[:], at.Depth)
		} else if halves[0].Accounts == 0 {
			side = 1
		}
		chunk.Subtree, summary = at.child(side), halves[side]
		chunk.Siblings = append(chunk.Siblings, halves[1-side])
	}
	if !wanted.valid() || summary.Accounts == 0 || chunk.Subtree.Depth < wanted.Depth {
		return nil, Summary{}
	}
	return chunk, summary
}

func (c *cursor) firstChunk(wanted Subtree) *Chunk {
	chunk, summary := findChunk(c.top.root(), wanted, c.halves)
	if chunk == nil {
		return nil
	}
	// Whoever asked will hash it.
	chunk.Rows = c.scan(make(rows, 0, summary.Accounts*uint64(rowBytes)), chunk.Subtree.Prefix, chunk.Subtree.last())
	if found := rows(chunk.Rows).count(); uint64(found) != summary.Accounts {
		c.corrupt("subtree %s has %d accounts, and its summary says %d", chunk.Subtree, found, summary.Accounts)
	}
	return chunk
}
