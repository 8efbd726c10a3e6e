package catchup

import (
	"sync"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// shortWalkLegs take under 100 kB, and cover up to 65,536 blocks.
	shortWalkLegs = 1024
	// shortWalkBlocks tells most long walks from the start, so that none is begun only to be dropped.
	shortWalkBlocks = shortWalkLegs * blocksMax / 2
	longWalksMax    = 3
)

// walks bounds the chains that are being examined. A lead costs nothing to invent and can be
// stalled, so each claimant has a place of its own. Only the rare long walks share theirs.
type walks struct {
	mu        sync.Mutex
	claimants map[p2p.PeerID]bool
	long      int
}

// A walkPlace is for one goroutine. The nil place, that of a finalized block, has no limit.
type walkPlace struct {
	walks    *walks
	claimant p2p.PeerID
	long     bool
}

func (w *walks) enter(l lead) (place *walkPlace, free bool) {
	if l.final != nil {
		return nil, true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.claimants[l.claimant] {
		return nil, false
	}
	w.claimants[l.claimant] = true
	return &walkPlace{walks: w, claimant: l.claimant}, true
}

// lengthen reports whether the walk may go on past shortWalkLegs.
func (p *walkPlace) lengthen() bool {
	if p == nil || p.long {
		return true
	}
	p.walks.mu.Lock()
	defer p.walks.mu.Unlock()
	if p.long = p.walks.long < longWalksMax; p.long {
		p.walks.long++
	}
	return p.long
}

func (p *walkPlace) leave() {
	if p == nil {
		return
	}
	p.walks.mu.Lock()
	defer p.walks.mu.Unlock()
	delete(p.walks.claimants, p.claimant)
	if p.long {
		p.walks.long--
	}
}
