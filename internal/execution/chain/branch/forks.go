// Package branch executes blocks in memory, beside the canonical chain, so that rivals need not touch
// the disk. It holds the rules that need a block's ancestors: the replay guard, the expiries and the queue of
// deposits. Importing a block and building one both go through a [Branch], so each rule is written once.
//
// It stores nothing. A [Forks] is for one goroutine, but nodes never change, so a copy on a frozen archive can work
// beside the chain's writer.
package branch

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The states kept in memory are bounded by count and by weight. One that is dropped can be made
// again from the disk, so these limits cost time and never change a verdict.
const (
	nodesMax         = 48
	nodeTransfersMax = 3 * ledger.TransfersMax
	// The newest nodes stay whatever they weigh, since blocks of version 3 can be larger than that.
	nodesMin = 3
	// A branch of payloads that outgrows these takes the tip with it, well before its first nodes are dropped.
	BlocksMax    = nodesMax / 3
	TransfersMax = ledger.TransfersMax
	// So many deposits in a node's own queue weigh as one transfer: copies of its parent's, or read from the disk with their memos.
	copiesPerTransfer, readsPerTransfer = 16, 4
)

// Node is a validated block with its state in memory.
type Node struct {
	*archive.Record
	// Accounts is nil inside a run of finalized blocks. Such a node is made canonical at once, and not kept.
	Accounts *state.View
	trail    atomic.Pointer[Trail]
	// Indexed is what making the block canonical writes. It is zero for a state that was read from the disk
	// or reached by undoing a child. Such a node can be built on while it is canonical, but cannot be made so again.
	archive.Indexed
	// ancestors includes the block itself, so it is what a child commits to.
	ancestors, parentAncestors merkle.Accumulator
	queue                      *stakeQueue
	weight                     int // That of the body, or zero if the node has none.
	queueWeight                int // In transfers. It is zero if the queue shares another node's memory.
	// idSet is made only for the blocks that get a child before they are canonical.
	idSet func() *archive.IDSet
}

func (n *Node) size() int { return max(n.weight, int(n.Header.Weight())) }

// Contents is zero if Indexed is.
func (n *Node) Contents() blocktree.Contents { return blocktree.Contents{Block: n.Block, IDs: n.IDs} }

// AddCanonical adds the block to the canonical chain's list of hashes. The caller indexes it.
func (n *Node) AddCanonical(batch *archive.Batch) { batch.AddCanonical(n.parentAncestors, n.Hash) }

// Nodes is oldest first. A state costs memory for each commit made since it, so age is what counts.
type Nodes []*Node

// Clone returns a list that later changes leave alone.
func (ns Nodes) Clone() Nodes { return slices.Clone(ns) }

// Get returns nil for a block that is not among them.
func (ns Nodes) Get(hash wire.Hash) *Node {
	for _, n := range slices.Backward(ns) {
		if n.Hash == hash {
			return n
		}
	}
	return nil
}

// Weight is that of their blocks.
func (ns Nodes) Weight() (count int) {
	for _, n := range ns {
		count += n.size()
	}
	return count
}

// Outgrown reports whether a branch is too much to go on keeping beside the canonical chain.
func (ns Nodes) Outgrown() bool {
	return len(ns) > BlocksMax || len(ns) > 2 && ns.Weight() > TransfersMax
}

// Forks is the recent blocks, of any fork, whose states are in memory.
type Forks struct {
	Nodes
	tree    *blocktree.Tree
	archive *archive.Archive
	db      *disk.DB
	genesis *network.Genesis
}

// NewForks starts with no nodes. The tree stays the caller's to change. A failure to read db stops the node.
func NewForks(tree *blocktree.Tree, history *archive.Archive, db *disk.DB, genesis *network.Genesis) *Forks {
	return &Forks{tree: tree, archive: history, db: db, genesis: genesis}
}

// With replaces the nodes, and returns f.
func (f *Forks) With(nodes Nodes) *Forks {
	f.Nodes = nodes
	return f
}

// Add makes n the newest node.
func (f *Forks) Add(n *Node) {
	f.Nodes = append(slices.DeleteFunc(f.Nodes, func(old *Node) bool { return old.Hash == n.Hash }), n)
}

// DropSides forgets the nodes that are not canonical.
func (f *Forks) DropSides() {
	f.Nodes = slices.DeleteFunc(f.Nodes, func(n *Node) bool { return !f.tree.IsCanonical(n.Record) })
}

// Trim enforces the bounds on what is kept. The tip always stays.
func (f *Forks) Trim() {
	t, excess, excessTransfers := f.tree, len(f.Nodes)-nodesMax, f.Weight()-nodeTransfersMax
	for _, n := range f.Nodes {
		excessTransfers += n.queueWeight
	}
	left := len(f.Nodes)
	f.Nodes = slices.DeleteFunc(f.Nodes, func(n *Node) bool {
		left--
		// The last node of a run weighs as one block, and holds the changes of them all.
		settled := n.Header.Height < t.Meta.Decided || t.Final != nil && n.Header.Height < t.Final.Header.Height
		if n.Hash == t.Tip.Hash || !settled && (excess <= 0 && excessTransfers <= 0 || left < nodesMin || f.inTipsTrail(n)) {
			return false
		}
		excess, excessTransfers = excess-1, excessTransfers-n.size()-n.queueWeight
		return true
	})
}

// inTipsTrail reports whether the tip holds n's state anyway. Proofs need n's own trail once it is final, and to find that again
// would take undoing and sealing two blocks, just when blocks are full and finality lags.
func (f *Forks) inTipsTrail(n *Node) bool {
	return n.Header.Version.RootTrails() && n.Header.Height+ledger.RootLag >= f.tree.Tip.Header.Height && f.tree.IsCanonical(n.Record)
}

// Canonical makes the node of a canonical block whose accounts are at hand.
func (f *Forks) Canonical(record *archive.Record, accounts *state.View) *Node {
	ancestors, err := f.archive.Ancestors(record.Header.Height + 1)
	if err != nil {
		f.db.Fatal(f.db.Corrupt(fmt.Errorf("block %s is canonical, but %w", record.Ref(), err)))
	}
	n := &Node{Record: record, Accounts: accounts, ancestors: ancestors}
	// A long undo must not read a long queue for each block.
	if tip := f.Get(f.tree.Tip.Hash); tip != nil && tip.Header.Kind == ledger.KindWork && tip.Header.Height > record.Header.Height {
		n.queue = tip.queue.upTo(record.Header.Height)
	} else {
		n.queue = newStakeQueue(QueueAfter(f.archive, &record.Header))
		n.queueWeight = len(n.queue.waiting) / readsPerTransfer
	}
	return n
}

// Tip returns the branch that ends at the tip.
func (f *Forks) Tip() Branch { return Branch{Last: f.Get(f.tree.Tip.Hash), Fork: f.tree.Tip, forks: f} }

// Live returns a block's branch, or false if some of that is not in memory.
func (f *Forks) Live(hash wire.Hash) (Branch, bool) {
	b := Branch{Last: f.Get(hash), forks: f}
	if b.Last == nil {
		return b, false
	}
	for b.Fork = b.Last.Record; !f.tree.IsCanonical(b.Fork); {
		n := f.Get(b.Fork.Hash)
		if n == nil || n.Block == nil {
			return b, false
		}
		b.Side = append(b.Side, n)
		if b.Fork = f.tree.Record(n.Header.Parent); b.Fork == nil {
			return b, false
		}
	}
	slices.Reverse(b.Side)
	return b, true
}

// Unexecuted counts the blocks that were only stored, from a given one back. They are shallow if they can
// be executed in memory, beside the canonical chain.
func (f *Forks) Unexecuted(hash wire.Hash) (blocks int, shallow bool) {
	for transfers := 0; blocks <= BlocksMax && transfers <= TransfersMax; blocks++ {
		record := f.tree.Record(hash)
		if record == nil || record.Validated {
			on, live := f.Live(hash)
			return blocks, live && !on.Side.Outgrown()
		}
		hash, transfers = record.Header.Parent, transfers+int(record.Header.Weight())
	}
	return blocks, false
}
