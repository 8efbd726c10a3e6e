package peers

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// peerWaitMax is how long anything waits for a gossiped block that still needs something from a peer.
const peerWaitMax = 2 * time.Second

// A stage is how far a gossiped block has come.
type stage int

const (
	// heard means only that its seal meets the difficulty that it names.
	heard stage = iota
	// proved means that its header follows from its parent's, so it took real work.
	proved
	// whole means that it is due, and that its body and its ancestors' are here. It waits only for the engine.
	whole
)

// An arrival is a gossiped block on its way to the chain. A block has several if its short ids were forged.
type arrival struct {
	hash   wire.Hash
	header ledger.Header
	stage  stage         // Guarded by the list's lock, as is block.
	block  *ledger.Block // Nil until it is whole.
	over   chan struct{} // Closed when the block has been imported or dropped.
}

// arrivals lists them. The topic's limit for each peer bounds it.
type arrivals struct {
	mu   sync.Mutex
	list []*arrival
}

func (as *arrivals) add(header *ledger.Header) *arrival {
	a := &arrival{hash: header.Hash(), header: *header, over: make(chan struct{})}
	as.mu.Lock()
	defer as.mu.Unlock()
	as.list = append(as.list, a)
	return a
}

func (as *arrivals) advance(a *arrival, to stage) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a.stage = to
}

func (as *arrivals) complete(a *arrival, block *ledger.Block) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a.stage, a.block = whole, block
}

func (as *arrivals) remove(a *arrival) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.list = slices.DeleteFunc(as.list, func(other *arrival) bool { return other == a })
	close(a.over)
}

// find returns an arrival of a block that has reached a stage, or nil.
func (as *arrivals) find(block wire.Hash, reached stage) *arrival {
	as.mu.Lock()
	defer as.mu.Unlock()
	if i := slices.IndexFunc(as.list, func(a *arrival) bool { return a.hash == block && a.stage >= reached }); i >= 0 {
		return as.list[i]
	}
	return nil
}

func (as *arrivals) count(at stage) (count int) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for _, a := range as.list {
		if a.stage == at {
			count++
		}
	}
	return count
}

// AwaitGossip lets a block that gossip has in hand reach the chain, so that it is not also fetched whole.
// It waits a moment for peers, and as long as it takes for this node's own engine. It does not wait
// for a block whose parent is unknown, since that block is itself waiting for the fetch.
func (s *Set) AwaitGossip(ctx context.Context, block wire.Hash) {
	if a := s.arrivals.find(block, proved); a != nil && s.arrivals.find(block, whole) == nil {
		await.Signal(ctx, a.over, peerWaitMax)
	}
	s.awaitEngine(ctx, block)
}

// awaitEngine returns once a block, if it is whole, has been imported or refused.
func (s *Set) awaitEngine(ctx context.Context, block wire.Hash) {
	if a := s.arrivals.find(block, whole); a != nil {
		select {
		case <-ctx.Done():
		case <-a.over:
		}
	}
}

// Waiting returns the blocks that are whole, and wait only for this node's own engine. Nobody may change them.
func (s *Set) Waiting() (blocks []*ledger.Block) {
	s.arrivals.mu.Lock()
	defer s.arrivals.mu.Unlock()
	for _, a := range s.arrivals.list {
		if a.stage == whole {
			blocks = append(blocks, a.block)
		}
	}
	return blocks
}
