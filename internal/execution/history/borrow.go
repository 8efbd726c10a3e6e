package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Any HTTP client can set off a borrowing, so all of them together are kept within what one peer allows.
	borrowingsPerSecond, borrowingsBurst = 10, 20
	// No status says which peers hold the path. So many are asked at once, and more as those fail or keep silent.
	lendersAtOnce, lenderPatience = 6, 500 * time.Millisecond
	// borrowWithin leaves a client time to hear the answer before it gives up on this node.
	borrowWithin = 3 * time.Second
)

// BorrowAncestry is [chain.Chain.ProveAncestry] for a block from before this node's snapshot. Peers supply
// the path, and it is checked against this node's own finalized header. If all say that they lack it, the error is
// [blocktree.ErrNoHistory], and if some have not said, [blocktree.ErrBusy].
func (e *Exchange) BorrowAncestry(ctx context.Context, height uint64) (wire.Hash, *receipt.Ancestry, error) {
	_, ancestry, err := e.Chain.ProveAncestry(query.Newest)
	if err != nil {
		return wire.Hash{}, nil, err
	}
	if !e.borrowings.Allow() {
		return wire.Hash{}, nil, blocktree.ErrBusy
	}
	final := &ancestry.Final
	ctx, cancel := context.WithTimeout(ctx, borrowWithin)
	defer cancel()
	lenders := e.peersWhere(func(p *peers.Peer) bool { return p.Finalized.Height >= height })
	proved, places := make(chan ancestorPath, len(lenders)), make(chan struct{}, lendersAtOnce)
	var asking sync.WaitGroup
	var someBusy atomic.Bool
	for _, id := range lenders {
		select {
		case places <- struct{}{}:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
		asking.Go(func() {
			leave := sync.OnceFunc(func() { <-places })
			defer leave()
			defer time.AfterFunc(lenderPatience, leave).Stop()
			// A path that fails is no lie for certain: the peer's unfinalized blocks may be another fork's.
			var lent ancestorPath
			err := e.ask(ctx, e.paths, id, &pathRequest{Height: height, Under: final.Height}, &lent)
			if err == nil && merkle.Verify(final.AncestorsRoot, lent.Leaf, height, final.Height, lent.Path) {
				proved <- lent
				cancel()
			} else if err != nil && !errors.Is(err, p2p.ErrRefused) { // Only an answer says that the peer lacks it.
				someBusy.Store(true)
			}
		})
	}
	switch asking.Wait(); {
	case len(proved) > 0:
		lent := <-proved
		ancestry.Path = lent.Path
		return lent.Leaf, ancestry, nil
	case someBusy.Load() || ctx.Err() != nil:
		return wire.Hash{}, nil, blocktree.ErrBusy
	}
	return wire.Hash{}, nil, fmt.Errorf("%w: neither it nor its peers hold the hashes around height %d", blocktree.ErrNoHistory, height)
}
