package history

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Any HTTP client can set off a borrowing, so all of them together are kept within what one peer allows.
	borrowingsPerSecond, borrowingsBurst = 10, 20
	// lendersMax peers are asked at once. No status says which of them hold the path.
	lendersMax = 6
	// borrowWithin leaves a client time to hear the answer before it gives up on this node.
	borrowWithin = 3 * time.Second
)

// BorrowAncestry is [chain.Chain.ProveAncestry] for a block from before this node's snapshot. Peers supply
// the path, and it is checked against this node's own finalized header. If none does, the error is
// [blocktree.ErrNoHistory].
func (e *Exchange) BorrowAncestry(ctx context.Context, height uint64) (wire.Hash, *receipt.Ancestry, error) {
	_, ancestry, err := e.Chain.ProveAncestry(query.Newest)
	if err != nil {
		return wire.Hash{}, nil, err
	}
	if !e.borrowings.Allow() {
		return wire.Hash{}, nil, blocktree.ErrBusy
	}
	final := &ancestry.Final
	lenders := firstOf(e.peersWhere(func(p *peers.Peer) bool { return p.Finalized.Height >= height }), lendersMax)
	ctx, cancel := context.WithTimeout(ctx, borrowWithin)
	defer cancel()
	proved := make(chan ancestorPath, len(lenders))
	var asking sync.WaitGroup
	for _, id := range lenders {
		asking.Go(func() {
			// A path that fails is no lie for certain: the peer's unfinalized blocks may be another fork's.
			var lent ancestorPath
			if e.ask(ctx, e.paths, id, &pathRequest{Height: height, Under: final.Height}, &lent) == nil &&
				merkle.Verify(final.AncestorsRoot, lent.Leaf, height, final.Height, lent.Path) {
				proved <- lent
				cancel()
			}
		})
	}
	if asking.Wait(); len(proved) == 0 {
		return wire.Hash{}, nil, fmt.Errorf("%w: neither it nor its peers hold the hashes around height %d",
			blocktree.ErrNoHistory, height)
	}
	lent := <-proved
	ancestry.Path = lent.Path
	return lent.Leaf, ancestry, nil
}
