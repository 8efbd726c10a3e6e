package chain

import (
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A payload is built or executed just when its parent is being committed, or its grandparent synced, and the first one
// just when a rival terminal block comes. A miner's template must not hold up the block that ends its use. So all that
// work takes no turn. It reads what a query would, a frozen archive, together with the states that the last turn left in memory.
// It writes nothing, and leaves only a state for the block's import to find, so a crash has no new step to fall between.
// journal/the-pipeline.md has what this gains.

// beside runs work on a block's branch, outside the turn. It returns false, and does nothing, if that takes a turn:
// after a change of settings, or for a fork that is not in memory.
func (c *Chain) beside(block wire.Hash, work func(*blocktree.Tree, branch.Branch)) bool {
	if !c.replacing.TryRLock() {
		return false
	}
	defer c.replacing.RUnlock()
	if c.closed.Load() || c.refused.Contains(block) {
		return false
	}
	nodes, now := *c.nodes.Load(), c.Now() // In this order, the archive has every node's block.
	defer now.Close()
	on, live := branch.NewForks(&now.Tree, &now.Archive.Archive, c.config.DB, c.Genesis()).With(nodes).Live(block)
	if !live || !now.HeadAllowed || now.LacksAccounts || now.CheckFork(on.Last.Record, on.Fork) != nil {
		return false
	}
	work(&now.Tree, on)
	return true
}

// shareNodes lets [Chain.beside] use the states that are in memory now.
func (c *Chain) shareNodes() { c.nodes.Store(new(c.forks.Clone())) }

// alone is [Chain.inTurn] for a change that replaces the accounts, after which no earlier state can be read,
// or the settings, by which a transition block is judged.
func (c *Chain) alone(change func() error) error {
	c.replacing.Lock()
	defer c.replacing.Unlock()
	return c.inTurn(change)
}

// executeBeside passes no verdict. A block that fails is executed again in its turn.
func (c *Chain) executeBeside(checked *Checked) {
	header := &checked.Block.Header
	if checked.putOff || header.Kind != ledger.KindStaked && !c.isTimelyRival(header) {
		return
	}
	if checked.fault != nil || c.refused.Contains(checked.Hash) ||
		header.TimeMs > c.DueMs()+payloadAheadMaxMs || c.builder.Knows(*header) || c.archive.Record(checked.Hash) != nil {
		return
	}
	c.beside(header.Parent, func(tree *blocktree.Tree, on branch.Branch) {
		record := blocktree.ChildRecord(on.Last.Record, header, checked.Hash)
		if headers.CheckChild(&on.Last.Header, header, c.Genesis().BlockTimeMs) != nil || tree.Check(record) != nil {
			return
		}
		if accounts, err := on.StateAfter(checked.Contents); err == nil {
			c.builder.Remember(*header, accounts)
		}
	})
}

// isTimelyRival reports whether a block is terminal, and the head is another that bears no payload yet.
func (c *Chain) isTimelyRival(header *ledger.Header) bool {
	rule, head := c.Rule(), c.Head()
	return rule.Terminal(header) && rule.Terminal(&head)
}

// isLateRival reports whether a large terminal block has come after another was executed, to a node under pressure. Few
// proposers will have had it first, and to execute it would hold up the first payload.
func (c *Chain) isLateRival(header *ledger.Header) bool {
	pressed := c.config.UnderPressure != nil && c.config.UnderPressure()
	return pressed && header.TransferCount > smallTransfersMax && c.isTimelyRival(header) && !c.builder.Knows(*header)
}

func (c *Chain) buildBeside(request builder.Request) (block *ledger.Block, built bool, err error) {
	built = c.beside(request.Parent, func(tree *blocktree.Tree, on branch.Branch) {
		var draft ledger.Header
		if draft, err = builder.Draft(tree, on.Last.Record, request, c.Genesis()); err == nil {
			block, err = c.builder.Build(on, draft, request)
		}
	})
	return block, built, err
}
