package chain

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// A run costs the memory of a full block of version 2, or of one larger block, and no more.
	runTransfersMax = ledger.TransfersMax
	// A run of finalized blocks may be as large as the largest block. Most of its cost is to prove and hash each account that it
	// touches, once, and the same accounts are busy in block after block.
	finalRunTransfersMax = ledger.TransfersMaxEver
	runBlocksMax         = 64
	// loneTransfersMin make a block worth a run of its own, for the signatures that are then left out.
	loneTransfersMin = 2 * smallTransfersMax
)

// ErrNotAChain refuses blocks that were passed as one chain, and are not.
var ErrNotAChain = errors.New("the blocks do not follow one another")

// ImportFinal takes a chain of blocks, parents first, whose last the caller knows to be final. It
// returns how many it took, and why the next was not, in the terms of [Chain.Import].
//
// A quorum has executed these blocks, so two checks are left out: the transfers' signatures, and
// the state roots within a run of blocks. Every other rule is applied, and a run is stored only once
// its last root has been computed and found right. It then becomes the head, and if it is of payloads it is never undone.
// A run that fails in any way is imported block by block, so this never passes a verdict of its own.
func (c *Chain) ImportFinal(ctx context.Context, blocks []*ledger.Block) (taken int, err error) {
	for i := 1; i < len(blocks); i++ {
		if blocks[i].Header.Parent != blocks[i-1].Header.Hash() {
			return 0, fmt.Errorf("%w: %s", ErrNotAChain, blocks[i].Header.Ref())
		}
	}
	for taken < len(blocks) && ctx.Err() == nil {
		run, worthwhile := c.nextRun(blocks[taken:])
		if worthwhile {
			err := c.importRun(run)
			if err == nil {
				taken += len(run)
				continue
			}
			c.log.Debug("importing finalized blocks one by one", "from", run[0].Header.Ref(), "why", err)
		}
		for _, block := range run {
			if err := ctx.Err(); err != nil {
				return taken, err
			}
			if err := c.importAlone(block); err != nil {
				return taken, err
			}
			taken++
		}
	}
	return taken, ctx.Err()
}

// importAlone takes a finalized block that is in no run. A payload then has all its checks.
func (c *Chain) importAlone(block *ledger.Block) error {
	if block.Header.Kind == ledger.KindStaked {
		if err := c.StillParentless(&block.Header); err != nil {
			return err
		}
		return c.Import(block)
	}
	checked, err := c.CheckFinal(block)
	if err != nil {
		return err
	}
	return c.ImportChecked(checked)
}

// nextRun returns the first blocks that can share a pass over the state, or else the first alone.
// The terminal block and the transition block have checks and promises of their own.
func (c *Chain) nextRun(blocks []*ledger.Block) (run []*ledger.Block, worthwhile bool) {
	first := &blocks[0].Header
	if parent, held := c.Header(first.Parent); !held || parent.Kind != first.Kind || c.HashAt(first.Height) == first.Hash() {
		return blocks[:1], false
	}
	if first.Kind == ledger.KindWork {
		rule, dueMs := c.Rule(), c.DueMs()
		special := slices.IndexFunc(blocks, func(b *ledger.Block) bool {
			return b.Header.Kind != ledger.KindWork || b.Header.TimeMs > dueMs || rule.Terminal(&b.Header)
		})
		if special == 0 || !c.isHead(first.Parent) {
			return blocks[:1], false
		} else if special > 0 {
			blocks = blocks[:special]
		}
	}
	weight := func(block *ledger.Block) int { return block.Body.Weight() + len(block.Body.Withdrawals) }
	count, total := 1, weight(blocks[0])
	for ; count < min(len(blocks), runBlocksMax); count++ {
		if total += weight(blocks[count]); total > finalRunTransfersMax {
			break
		}
	}
	return blocks[:count], count > 1 || weight(blocks[0]) >= loneTransfersMin
}

func (c *Chain) isHead(block wire.Hash) bool {
	head := c.Head()
	return head.Hash() == block
}

// importRun stores all of a run or none.
func (c *Chain) importRun(blocks []*ledger.Block) error {
	run := make([]*Checked, len(blocks))
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for i, block := range blocks {
		checks.Go(func() (err error) {
			if run[i], err = c.checkBody(block); err != nil {
				return err
			}
			return checkShape(run[i])
		})
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return c.inTurn(func() error {
		on, err := c.branchOf(run)
		if err != nil {
			return err
		}
		if err := c.forks.Tip().ExecuteRun(on.Side); err != nil {
			return err
		}
		for _, n := range on.Side {
			c.store(n.Record, n.Block)
		}
		if on.Last.Header.Kind == ledger.KindStaked {
			c.tree.Meta.Decided = on.Last.Header.Height
		} else {
			c.forks.With(branch.Nodes{c.forks.Tip().Last}) // Each earlier state would hold the changes of every run since.
		}
		c.commit(nil, on.Side, on.Last, true)
		return c.adoptTargetIn(on.Side)
	})
}

// branchOf brings the tip under a run, and applies the rules that need no state. The branch's nodes have no views.
func (c *Chain) branchOf(run []*Checked) (branch.Branch, error) {
	// This comes first, or the header would be refused for lying under the floor.
	if c.archive.HashAt(run[0].Block.Header.Height) == run[0].Hash {
		return branch.Branch{}, errors.New("they have come another way meanwhile")
	}
	parent, err := c.checkHeader(run[0])
	if err != nil {
		return branch.Branch{}, err
	}
	if run[0].Block.Header.Kind == ledger.KindWork && !c.minesOn(parent, run) {
		return branch.Branch{}, errors.New("the head or the plan has changed meanwhile")
	}
	if err := c.reorgTo(parent, false); err != nil {
		return branch.Branch{}, err
	}
	on := c.forks.Tip()
	// One set for the run, where a branch would search one for each of its blocks.
	canonical, inRun := on.ReplayGuard(), map[wire.Hash]bool{}
	included := func(id wire.Hash, expiresAtMs uint64) bool { return inRun[id] || canonical(id, expiresAtMs) }
	for _, checked := range run {
		record := blocktree.ChildRecord(on.Last.Record, &checked.Block.Header, checked.Hash)
		if refusal, found := c.refused.Get(checked.Hash); found {
			return on, refusal
		}
		unfit := headers.CheckChild(&on.Last.Header, &record.Header, c.Genesis().BlockTimeMs)
		if err := errors.Join(c.tree.Check(record), unfit); err != nil {
			return on, err
		}
		if err := on.CheckChild(checked.Contents, included); err != nil {
			return on, err
		}
		for _, id := range checked.IDs {
			inRun[id] = true
		}
		on.Last = on.Child(record, checked.Contents)
		on.Side = append(on.Side, on.Last)
	}
	return on, nil
}

// minesOn reports whether mined blocks would each become the head in turn, and leave it short of a terminal block.
func (c *Chain) minesOn(parent *archive.Record, run []*Checked) bool {
	return parent.Hash == c.tree.Head.Hash && !c.tree.PastWork() &&
		!slices.ContainsFunc(run, func(checked *Checked) bool { return c.tree.Rule.Terminal(&checked.Block.Header) })
}

// adoptTargetIn records the finality that was being fetched, if its block has just come.
func (c *Chain) adoptTargetIn(added branch.Nodes) error {
	if c.tree.Target == nil || added.Get(c.tree.Target.Header.Hash()) == nil {
		return nil
	}
	return c.adoptFinality(c.tree.Target)
}
