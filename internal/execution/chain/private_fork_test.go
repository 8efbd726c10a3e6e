package chain_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A node takes a transfer only while it can say that no block has it. A miner fills its own blocks for nothing, and
// a fork of three wins every minute or two, so changing to one must not get in the way of that.
func TestANodeGoesOnServingWhileItChangesToAPrivateForkUnlessThatIsVeryLong(t *testing.T) {
	for name, c := range map[string]struct {
		blocks, transfers  int
		invalid, wantsStop bool
	}{
		"three light blocks":              {blocks: 3, transfers: 100},
		"three heavy blocks":              {blocks: 3, transfers: branch.TransfersMax/2 + 1},
		"many light blocks":               {blocks: branch.BlocksMax + 4, transfers: 1},
		"many, and the last invalid":      {blocks: branch.BlocksMax + 4, transfers: 1, invalid: true},
		"more than can be kept in memory": {blocks: 4 * branch.BlocksMax, transfers: 1, wantsStop: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := chaintest.NewNetwork(t)
			var node *chaintest.Node
			var stopped atomic.Bool
			look := func() {
				if _, err := node.TransferStatus(wire.Hash{1}, 0); err != nil {
					stopped.Store(true)
				}
			}
			node = net.Node(nil, vouch, func(c *chain.Config) {
				note := c.OnHeadChange
				c.OnHeadChange = func(change chain.HeadChange) { note(change); look() }
			})
			public := node.Extend(ledger.KindWork, node.GenesisBlock(), c.blocks-1)

			miner := net.Node(nil, vouch)
			private, transfer := []*ledger.Block{miner.GenesisBlock()}, net.Pay(0, net.Address(1), 1)
			for range c.blocks {
				transfers := make([]ledger.Transfer, c.transfers)
				for i := range transfers {
					transfer.ExpiresAtMs--
					transfers[i] = transfer
				}
				private = append(private, miner.Mine(chaintest.Last(private), transfers...))
			}
			node.Take(private[1:c.blocks]...)
			last, want := chaintest.Last(private), chaintest.Last(private)
			if c.invalid {
				last, want = chaintest.Altered(last, func(b *ledger.Block) { b.Header.StateRoot[0]++ }), chaintest.Last(public)
			}

			var client sync.WaitGroup
			ctx, cancel := context.WithCancel(t.Context())
			client.Go(func() {
				for ctx.Err() == nil {
					changed := node.Changed()
					look()
					select {
					case <-changed:
					case <-ctx.Done():
					}
				}
			})
			err := node.Import(last)
			cancel()
			client.Wait()
			if errors.Is(err, blocktree.ErrInvalid) != c.invalid || stopped.Load() != c.wantsStop {
				t.Errorf("the import gave %v, and the node stopped serving: %t", err, stopped.Load())
			}
			if node.WantHead(want); len(node.Dropped) < len(public) {
				t.Errorf("the mempool heard of %d dropped blocks, of %d", len(node.Dropped), len(public))
			}
		})
	}
}
