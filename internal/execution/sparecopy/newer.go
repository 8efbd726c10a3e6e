package sparecopy

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Newer describes the copies that the engine's store lacked at the start. Unless that was put back or lost, there are a few at most.
type Newer struct {
	Blocks int
	// Final is the highest of them that was known to be final, and Mined is the mined one with the most work. Either may be nil.
	Final, Mined *ledger.Header
}

// newer lets those be found by hash alone, which is how peers and the consensus layer ask. A week of them takes about 30 MB.
type newer struct {
	Newer
	shelves map[uint64]uint32 // By the end of the hash, since mining makes the start small.
	top     uint64            // None is above this height.
}

func endOf(hash wire.Hash) uint64 { return binary.LittleEndian.Uint64(hash[len(hash)-8:]) }

// Newer is empty until [Store.Run] has looked, and again once the engine's finality has passed them all.
func (s *Store) Newer() Newer {
	if s == nil {
		return Newer{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newer.Newer
}

// Find returns what [Store.Block] and [Store.Header] need to read one of the [Newer] blocks. Its height is only near the true one.
func (s *Store) Find(hash wire.Hash) (ledger.Ref, bool) {
	if s == nil {
		return ledger.Ref{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	number, found := s.newer.shelves[endOf(hash)]
	return ledger.Ref{Height: uint64(number) * shelfBlocks, Hash: hash}, found
}

// findNewer goes down the shelves until it comes to the engine's finality, or to a shelf that the engine has all of.
func (s *Store) findNewer(ctx context.Context, engine Engine) {
	s.mu.Lock()
	shelves := slices.Clone(s.shelves)
	s.mu.Unlock()
	history := engine.History()
	found, final := newer{shelves: map[uint64]uint32{}}, history.Final
	for _, sh := range slices.Backward(shelves) {
		if ctx.Err() != nil || sh.top() <= final {
			break
		}
		s.mu.Lock()
		hashes, marked := slices.Collect(maps.Keys(s.use(sh).records)), sh.final
		s.mu.Unlock()
		lacked := slices.DeleteFunc(slices.Clone(hashes), engine.Has)
		if len(lacked) == 0 && len(hashes) > 0 {
			break
		}
		for _, hash := range lacked {
			if header := s.Header(ledger.Ref{Height: sh.top(), Hash: hash}); header != nil && header.Height > final {
				found.add(hash, header, markOf(hash, history.Beacon) == marked)
			}
		}
	}
	s.mu.Lock()
	s.newer = found
	s.mu.Unlock()
	if found.Final != nil || found.Blocks >= shelfBlocks {
		s.log.Info("the spare copies have blocks that the store lacks", "blocks", found.Blocks, "up_to_height", found.top)
	}
}

func (n *newer) add(hash wire.Hash, header *ledger.Header, final bool) {
	n.shelves[endOf(hash)], n.top = uint32(header.Height/shelfBlocks), max(n.top, header.Height)
	if n.Blocks++; final && n.Final == nil {
		n.Final = header
	}
	if header.Kind == ledger.KindWork && (n.Mined == nil || header.TotalWork > n.Mined.TotalWork) {
		n.Mined = header
	}
}

func (s *Store) forgetNewer(final uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if final >= s.newer.top {
		s.newer = newer{}
	}
}

// top is the highest height of a shelf.
func (sh *shelf) top() uint64 { return (sh.number+1)*shelfBlocks - 1 }
