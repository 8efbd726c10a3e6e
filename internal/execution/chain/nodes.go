package chain

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The states kept in memory are bounded by count and by weight. One that is dropped can be made
// again from the disk, so these limits cost time and never change a verdict.
const (
	nodesMax         = 48
	nodeTransfersMax = 3 * ledger.TransfersMax
	// A branch of payloads that outgrows these takes the tip with it, well before its first nodes are dropped.
	branchBlocksMax    = nodesMax / 3
	branchTransfersMax = ledger.TransfersMax
)

// node is a validated block with its state in memory.
type node struct {
	*archive.Record
	// view is nil inside a run of finalized blocks. Such a node is made canonical at once, and not kept.
	view *state.View
	// ancestors includes the block itself, so it is what a child commits to.
	ancestors merkle.Accumulator
	queue     *stakeQueue
	// effects is nil for a state that was read from the disk or reached by undoing a child. Such a
	// node can be built on while it is canonical, but cannot be made canonical again.
	effects *effects
}

// effects is what linking a block writes.
type effects struct {
	Contents
	parentAncestors merkle.Accumulator
	before          map[ledger.Address]ledger.Amount
	// idSet is made only for the few blocks that get a child before they are canonical.
	idSet map[wire.Hash]struct{}
}

func (e *effects) ids() map[wire.Hash]struct{} {
	if e.idSet == nil {
		e.idSet = make(map[wire.Hash]struct{}, len(e.IDs))
		for _, id := range e.IDs {
			e.idSet[id] = struct{}{}
		}
	}
	return e.idSet
}

// child is the node of a block that has been executed on n, giving view.
func (n *node) child(record *archive.Record, contents Contents, view *state.View, before map[ledger.Address]ledger.Amount) *node {
	ancestors, _ := n.ancestors.Append(ledger.AncestorLeaf(record.Hash))
	queue := n.queue
	if contents.Block != nil { // A block that is only being built has no contents, and gets no child.
		queue = queue.after(contents.Block)
	}
	return &node{
		Record: record, view: view, ancestors: ancestors, queue: queue,
		effects: &effects{Contents: contents, parentAncestors: n.ancestors, before: before},
	}
}

func balancesBefore(view *state.View) map[ledger.Address]ledger.Amount {
	changes := view.Changes()
	before := make(map[ledger.Address]ledger.Amount, len(changes))
	for _, change := range changes {
		before[change.Address] = change.Before
	}
	return before
}

func (c *Chain) canonicalNode(record *archive.Record, view *state.View) *node {
	ancestors, err := c.archive.Ancestors(record.Header.Height + 1)
	if err != nil {
		c.broken("block %s is linked, but %w", record.Ref(), err)
	}
	return &node{Record: record, view: view, ancestors: ancestors, queue: c.canonicalQueue(&record.Header)}
}

// nodes is oldest first. A view costs memory for each commit made since it, so age is what counts.
type nodes []*node

func (ns nodes) get(hash wire.Hash) *node {
	for _, n := range slices.Backward(ns) {
		if n.Hash == hash {
			return n
		}
	}
	return nil
}

func (ns *nodes) add(n *node) {
	ns.drop(func(old *node) bool { return old.Hash == n.Hash })
	*ns = append(*ns, n)
}

func (ns *nodes) drop(unwanted func(*node) bool) { *ns = slices.DeleteFunc(*ns, unwanted) }

func (ns nodes) transfers() (count int) {
	for _, n := range ns {
		count += int(n.Header.TransferCount)
	}
	return count
}

// outgrown reports whether a branch is too much to go on keeping beside the canonical chain.
func (ns nodes) outgrown() bool {
	return len(ns) > branchBlocksMax || len(ns) > 2 && ns.transfers() > branchTransfersMax
}

// trim enforces the bounds on what is kept in memory.
func (c *Chain) trim() {
	excess, excessTransfers := len(c.nodes)-nodesMax, c.nodes.transfers()-nodeTransfersMax
	c.nodes.drop(func(n *node) bool {
		// The last node of a run weighs as one block, and holds the changes of them all.
		settled := n.Header.Height < c.meta.Decided || c.final != nil && n.Header.Height < c.final.Header.Height
		if n == c.tip || !settled && excess <= 0 && excessTransfers <= 0 {
			return false
		}
		excess, excessTransfers = excess-1, excessTransfers-int(n.Header.TransferCount)
		return true
	})
	c.built = slices.DeleteFunc(c.built, func(n *node) bool {
		return c.nodes.get(n.Header.Parent) == nil || n.Header.Height < c.tip.Header.Height
	})
	if c.finalView != nil && c.nodes.get(c.final.Hash) == nil {
		c.mu.Lock()
		c.finalView = nil
		c.mu.Unlock()
	}
}

// branch is a block that can be built on without moving the tip: its chain is the canonical one up
// to a fork, and then nodes in memory.
type branch struct {
	last *node
	fork *archive.Record
	side nodes // Lowest first. Empty if last is canonical.
}

// liveBranch returns false if some of the block's branch is not in memory.
func (c *Chain) liveBranch(hash wire.Hash) (branch, bool) {
	b := branch{last: c.nodes.get(hash)}
	if b.last == nil {
		return b, false
	}
	for b.fork = b.last.Record; !c.archive.IsCanonical(b.fork); {
		n := c.nodes.get(b.fork.Hash)
		if n == nil || n.effects == nil {
			return b, false
		}
		b.side = append(b.side, n)
		if b.fork = c.archive.Record(n.Header.Parent); b.fork == nil {
			return b, false
		}
	}
	slices.Reverse(b.side)
	return b, true
}

// branchFor returns a block's branch, for a child of that kind. It moves the tip there if nothing less will do.
func (c *Chain) branchFor(record *archive.Record, child ledger.Kind) (branch, error) {
	if err := c.executeShallow(record); err != nil {
		return branch{}, err
	}
	if b, live := c.liveBranch(record.Hash); live {
		return b, c.checkFork(record, b.fork)
	}
	if child == ledger.KindStaked && c.interrupts(record) {
		return branch{}, fmt.Errorf("%w: it is executing a fork far from block %s", ErrSyncing, record.Ref())
	}
	if err := c.reorgTo(record, false); err != nil {
		return branch{}, err
	}
	return c.tipBranch(), nil
}

func (c *Chain) tipBranch() branch { return branch{last: c.tip, fork: c.tip.Record} }
