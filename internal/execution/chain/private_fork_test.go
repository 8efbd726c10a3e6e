package chain_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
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

func TestThePoolHearsOfEachOrphanWhileTheChainStillHasIt(t *testing.T) {
	for _, depth := range []int{1, branch.BlocksMax + 4} {
		net := chaintest.NewNetwork(t)
		var node *chaintest.Node
		saved, dropped := map[*ledger.Block]bool{}, 0
		node = net.Node(nil, func(c *chain.Config) {
			c.BeforeDrop = func(blocks []blocktree.Contents) error {
				for _, contents := range blocks {
					header := &contents.Block.Header
					saved[contents.Block] = node.HashAt(header.Height) == header.Hash()
				}
				return nil
			}
			c.OnHeadChange = func(change chain.HeadChange) {
				for _, contents := range change.Dropped {
					if dropped++; !saved[contents.Block] {
						t.Errorf("block %d was dropped before it was saved", contents.Block.Header.Height)
					}
				}
			}
		})
		node.Extend(ledger.KindWork, node.GenesisBlock(), depth)
		miner := net.Node(nil)
		first := miner.Mine(miner.GenesisBlock(), net.Pay(0, net.Address(1), 1))
		node.Take(append([]*ledger.Block{first}, miner.Extend(ledger.KindWork, first, depth)...)...)
		if dropped != depth || len(saved) != depth {
			t.Errorf("of %d blocks, %d were saved and %d dropped", depth, len(saved), dropped)
		}
	}
}

func TestABlockWhoseTransfersCannotBeSavedIsNotDropped(t *testing.T) {
	for _, failure := range []error{nil, syscall.ENOSPC} {
		net := chaintest.NewNetwork(t)
		node, miner := net.Node(nil, func(c *chain.Config) { c.BeforeDrop = func([]blocktree.Contents) error { return failure } }), net.Node(nil)
		node.Mine(node.GenesisBlock(), net.Pay(0, net.Address(1), 1))
		stopped := func() (why any) {
			defer func() { why = recover() }()
			node.Take(miner.Extend(ledger.KindWork, miner.GenesisBlock(), 2)...)
			return nil
		}() != nil
		// A node that still has the block drops it as it starts again.
		if kept := len(node.Restart(nil).Dropped) == 1; stopped != (failure != nil) || kept != stopped {
			t.Errorf("after %v the node stopped: %t, and kept its block: %t", failure, stopped, kept)
		}
	}
}
