package sparecopy

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	tendEvery = 5 * time.Second
	// The copies give way when less than reserveBytes of the disk is free, or less than a tenth of a small one.
	reserveBytes, reserveShare = 2e9, 10
	// The newest shelvesAlwaysFilled are filled even if that shortens the engine's history, as new blocks do.
	shelvesAlwaysFilled = 2
	// Filling rests fillRest times as long as it works, and syncs after each fillBytes, so that no vote waits for much of it.
	fillRest, fillBytes = 4, 1 << 20
)

// Engine is the store of which copies are kept.
type Engine interface {
	History() History
	Has(block wire.Hash) bool
	// HashAt and BlockAt are of its canonical chain. They return zero or nil for what it lacks.
	HashAt(height uint64) wire.Hash
	BlockAt(height uint64) *ledger.Block
}

// History is what an engine holds, and how much it is to keep.
type History struct {
	// It holds the blocks From one height to the Tip. Final is zero before the handoff.
	From, Tip, Final uint64
	// Beacon is the hash of its beacon genesis.
	Beacon wire.Hash
	// Blocks that are dated before ExpiredMs are older than it is to keep.
	ExpiredMs uint64
	// BytesMax, unless zero, bounds the copies. They share it with the SharedBytes of the engine's own history.
	BytesMax, SharedBytes uint64
}

// settled is the height up to which the engine needs no copy in order to catch up.
func (h History) settled() uint64 {
	if h.Final == 0 {
		return h.Tip
	}
	return h.Final
}

// Run finds the [Newer] blocks, and then tends the copies until ctx ends.
func (s *Store) Run(ctx context.Context, engine Engine) {
	if s == nil {
		return
	}
	s.findNewer(ctx, engine)
	type occasion struct{ from, settled, mishaps uint64 }
	var last *occasion
	for ok := true; ok; ok = await.Sleep(ctx, tendEvery) {
		history := engine.History()
		s.forgetNewer(history.Final)
		s.prune(history)
		s.mu.Lock()
		now := occasion{history.From / shelfBlocks, history.settled() / shelfBlocks, s.mishaps}
		s.mu.Unlock()
		if last == nil || now != *last {
			last = &now
			s.fill(ctx, engine, history)
		}
	}
}

// prune deletes the lowest shelves, while they are settled and there is a reason to.
//
// It is not reason enough that the engine no longer holds their blocks. It may have taken a snapshot, and then last night's
// backup needs them all the same.
func (s *Store) prune(history History) {
	for {
		s.mu.Lock()
		if len(s.shelves) == 0 || s.shelves[0].top() >= history.settled() {
			s.mu.Unlock()
			return
		}
		lowest, bytes := s.shelves[0], s.bytes
		s.mu.Unlock()
		exceeds := func(bytes uint64) bool { return history.BytesMax > 0 && bytes > history.BytesMax }
		switch {
		case exceeds(bytes):
		case lowest.top() < history.From && (exceeds(bytes+history.SharedBytes) || s.newestMs(lowest) < history.ExpiredMs):
		case s.lacksDisk(1):
			s.log.Warn("the disk is nearly full, so the oldest spare copies of blocks are deleted; add space", "below_height", lowest.top()+1)
		default:
			return
		}
		s.remove(lowest)
	}
}

// newestMs is the date of a shelf's newest block.
func (s *Store) newestMs(sh *shelf) uint64 {
	s.mu.Lock()
	var hashes []wire.Hash
	if sh.newestMs == 0 {
		for hash := range s.use(sh).records {
			hashes = append(hashes, hash)
		}
	}
	s.mu.Unlock()
	for _, hash := range hashes {
		if header := s.Header(ledger.Ref{Height: sh.top(), Hash: hash}); header != nil {
			sh.newestMs = max(sh.newestMs, header.TimeMs)
		}
	}
	return sh.newestMs
}

// lacksDisk reports whether less than so many times the reserve is free. Not every file system can say.
func (s *Store) lacksDisk(reserves uint64) bool {
	usage, err := s.fs.GetDiskUsage(s.dir)
	return err == nil && usage.AvailBytes < reserves*min(reserveBytes, usage.TotalBytes/reserveShare)
}

// fill copies from the engine what has no sound copy, newest first: what an earlier release stored, what came with a snapshot, and
// what the disk has damaged. It stops well short of the bounds, so that it makes nothing for prune to delete, nor for the engine.
func (s *Store) fill(ctx context.Context, engine Engine, history History) {
	newest := history.Tip / shelfBlocks
	for below := range newest - history.From/shelfBlocks + 1 {
		number := newest - below
		s.mu.Lock()
		i, found := s.find(number)
		whole, bytes := found && s.shelves[i].whole, s.bytes+history.SharedBytes
		s.mu.Unlock()
		if whole {
			continue
		}
		overBudget := below >= shelvesAlwaysFilled && history.BytesMax > 0 && bytes > history.BytesMax/10*9
		if ctx.Err() != nil || overBudget || s.lacksDisk(2) {
			return
		}
		first, top := number*shelfBlocks, (number+1)*shelfBlocks-1
		from, to := max(first, history.From, 1), min(top, history.Tip) // Every node can make the genesis block.
		if s.fillHeights(ctx, engine, from, to) && history.From <= first && top < history.settled() {
			s.markWhole(number)
		}
	}
}

// fillHeights reports whether each of them now has a copy on disk.
func (s *Store) fillHeights(ctx context.Context, engine Engine, from, to uint64) (all bool) {
	mishaps := func() uint64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.mishaps
	}
	all, before, began, bytes := true, mishaps(), time.Now(), 0
	for height := from; height <= to; height++ {
		if hash := engine.HashAt(height); !s.holds(ledger.Ref{Height: height, Hash: hash}) {
			block := engine.BlockAt(height)
			if block == nil {
				all = false
				continue
			}
			s.Put(block.Header.Hash(), block)
			bytes += wire.MustSize(block)
		}
		if bytes >= fillBytes || height == to {
			if s.Sync(); !await.Sleep(ctx, fillRest*time.Since(began)) || mishaps() != before {
				return false
			}
			began, bytes = time.Now(), 0
		}
	}
	return all
}

func (s *Store) markWhole(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sh := s.shelf(number)
	file, err := s.fs.Create(s.wholePath(sh), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.Close()
	}
	s.note(err)
	s.shut(sh)
	sh.whole = err == nil
}
