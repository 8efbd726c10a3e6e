package httpapi

import (
	"maps"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// followedBlocksMax is how many newly final blocks are searched for accounts. After more, every follower looks for itself.
const followedBlocksMax = 64

// followers are the calls that wait for an account's next entry. A block wakes only those whose accounts it names, so a
// quiet one costs no work.
type followers struct {
	mu      sync.Mutex
	waiting map[ledger.Address]map[chan uint64]uint64 // Each has the first height that it wants.
}

// add returns a channel that gets the height of the first block from that one on to name the account. Read the chain only afterwards.
func (f *followers) add(account ledger.Address, from uint64) (_ <-chan uint64, leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting == nil {
		f.waiting = map[ledger.Address]map[chan uint64]uint64{}
	}
	if f.waiting[account] == nil {
		f.waiting[account] = map[chan uint64]uint64{}
	}
	woken := make(chan uint64, 1)
	f.waiting[account][woken] = from
	return woken, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if delete(f.waiting[account], woken); len(f.waiting[account]) == 0 {
			delete(f.waiting, account)
		}
	}
}

func (f *followers) any() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.waiting) > 0
}

func (f *followers) accounts() []ledger.Address {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.waiting))
}

func (f *followers) wake(height uint64, named []ledger.Address) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range named {
		calls := f.waiting[named[i]]
		for woken, from := range calls {
			if from <= height {
				woken <- height
				delete(calls, woken)
			}
		}
	}
}

// wakeFollowers takes the blocks after previous, up to final.
func (s *Server) wakeFollowers(previous, final uint64) {
	for height := previous + 1; height <= final && s.followers.any(); height++ {
		block, _, err := s.Chain.BlockAt(height)
		if err != nil || final-previous > followedBlocksMax {
			s.followers.wake(final, s.followers.accounts())
			return
		}
		s.followers.wake(height, block.Accounts())
	}
}
