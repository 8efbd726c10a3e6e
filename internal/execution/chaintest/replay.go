package chaintest

import (
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// replays know the balances after a block whose root trails, which no header covers until its grandchild's.
type replays struct {
	blocks sync.Map // Each *ledger.Block that a node took, by its hash, since another node may prune it.
	roots  sync.Map // The wire.Hash of the accounts after a block, by the block's hash.
}

// replayedRoot executes a block's whole chain from the genesis, on a disk of its own, with no forks, restarts or faults.
func (node *Node) replayedRoot(last *ledger.Block) wire.Hash {
	n := node.Network
	n.t.Helper()
	if root, known := n.replays.roots.Load(last.Header.Hash()); known {
		return root.(wire.Hash)
	}
	if last.IsBlinded() {
		last = node.Block(last.Header.Hash())
	}
	var line []*ledger.Block
	for block := last; block.Header.Height > 0; {
		if line = append(line, block); block.Header.Height == 1 {
			break
		} else if taken, known := n.replays.blocks.Load(block.Header.Parent); known {
			block = taken.(*ledger.Block)
		} else if block = node.Block(block.Header.Parent); block == nil {
			n.t.Fatalf("no node took the parent of block %s", Last(line).Header.Ref())
		}
	}
	fresh := n.Node(nil)
	defer fresh.Close()
	accounts := fresh.State().Committed()
	for _, block := range slices.Backward(line) {
		var err error
		accounts, err = apply.Block(accounts, block, n.Genesis.MinFee)
		node.must(err)
		node.must(accounts.Seal())
	}
	n.replays.roots.Store(last.Header.Hash(), accounts.Root())
	return accounts.Root()
}
