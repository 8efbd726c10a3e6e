package txgossip

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A legacy node's blocks may hold more live transfers than it keeps in memory. Then it goes down its chain again and again,
// and offers the others straight from there, in a list of their own, until it finds none.
const (
	rereadOffersMax = idsMax / 2
	// rereadMax is about how many transfers are read for one list. A block counts as rereadPerBlockMin at least.
	rereadMax, rereadPerBlockMin = 2 * ledger.TransfersMax, 32
	// rereadListsKept outlast twice wantLasts, after which no peer asks for what they offered.
	rereadListsKept = 8
)

// rereading is the state of that. Only [Gossip.offerBuried] uses it.
type rereading struct {
	top    uint64 // The height of the tip when a transfer was last left out of memory.
	again  bool   // Whether another pass is needed.
	dueMs  uint64 // When it may begin.
	height uint64 // The next to be read, or zero between passes.
	queue  []*buried
}

// reread returns the next of the transfers that are not in memory.
func (r *Gossip) reread(s *rereading, nowMs, clockMs uint64) (list map[wire.Hash][]byte) {
	if s.height == 0 && len(s.queue) == 0 && s.again && nowMs >= s.dueMs {
		s.height, s.again = s.top, false
	}
	for budget := rereadMax; budget > 0 && s.height > 0 && len(s.queue) < rereadOffersMax; {
		transfers, recent := r.config.MinedAt(s.height)
		if s.height--; !recent {
			s.height = 0
		}
		budget, s.dueMs = budget-max(len(transfers), rereadPerBlockMin), nowMs+buriedDelayMs
		for b := range r.live(transfers, nowMs, clockMs) {
			if r.shadow.lacks(b) {
				s.queue, s.again = append(s.queue, b), true
			}
		}
	}
	list = map[wire.Hash][]byte{}
	for ; len(s.queue) > 0 && len(list) < rereadOffersMax; s.queue[0], s.queue = nil, s.queue[1:] {
		list[s.queue[0].id], s.dueMs = s.queue[0].encoded, nowMs+buriedDelayMs
	}
	return list
}
