package state

import (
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
// the chain moves on: it keeps in memory only the tree above its chunks, and stops
// the store from dropping the rows that it reads. It is safe for concurrent use, and
// must be closed before the store.
type Snapshot struct {
	store      *Store
	generation uint64
	crown      *tree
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
	s, crown := v.store, top.crown(ChunkAccountsMax)
	s.mu.RLock()
	defer s.mu.RUnlock()
	steps, err := v.steps()
	if err != nil {
		return nil, err
	}
	return &Snapshot{store: s, generation: v.generation, crown: crown, steps: steps, disk: s.db.NewSnapshot()}, nil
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
func (p *Snapshot) Root() wire.Hash { return p.crown.root().Hash }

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
	summary := p.crown.root()
	for summary.Accounts > ChunkAccountsMax {
		at := chunk.Subtree
		halves := [2]Summary{c.summary(p.crown, at.child(0)), c.summary(p.crown, at.child(1))}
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
	chunk.Rows = c.rows(nil, chunk.Subtree, summary.Accounts)
	return chunk
}
