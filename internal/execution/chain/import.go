package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// smallTransfersMax take about as long to execute as a block takes to store.
	smallTransfersMax = 64
	recentMax         = 128
	// terminalsMax bounds only the list. A terminal block that falls off it is still found by hash.
	terminalsMax = 64
)

// Import takes a block of either era, from anyone. Doing so again is harmless.
//
// A work block becomes the head if its chain is the best. Otherwise it is stored unexecuted until it is,
// unless it is small or terminal and on a shallow fork. A terminal block on a deep one, or a large one that comes
// after the first payload, waits until a payload extends it. A staked block is executed, on a deep rival after a wait, and never becomes the head by itself.
// Package blocktree lists the reasons for not taking one.
func (c *Chain) Import(block *ledger.Block) error {
	checked, err := c.Check(block)
	if err != nil {
		return err
	}
	return c.ImportChecked(checked)
}

// ImportChecked is the rest of [Chain.Import] after [Chain.Check].
func (c *Chain) ImportChecked(checked *Checked) error {
	if c.Rule().Terminal(&checked.Block.Header) {
		checked.putOff = c.isLateRival(&checked.Block.Header)
		c.terminalImport.Lock()
		defer c.terminalImport.Unlock()
	}
	c.executeBeside(checked)
	if header := &checked.Block.Header; header.Version.RootTrails() {
		_ = c.Seal(header.Parent) // So that the turn need not wait for it.
	}
	return c.inTurn(func() error { return c.importChecked(checked) })
}

func (c *Chain) importChecked(checked *Checked) error {
	wasAtHead := c.tree.Tip.Hash == c.tree.Head.Hash
	if wasAtHead && !c.tree.PastWork() && checked.Block.Header.Kind == ledger.KindWork {
		c.quiet = new(quietMove)
	}
	if !c.tree.PastWork() && c.tree.Rule.Terminal(&checked.Block.Header) && c.Status().Syncing.IsZero() {
		c.publisher.Signal(func(s *query.Signals) { s.MiningSlot = s.EmptySlot })
	}
	record, err := c.admit(checked)
	bearsPayload := c.judgeHeldBack()
	if err == nil && record.Header.Kind == ledger.KindWork && c.tree.Prefers(&record.Header) {
		err = c.reorgTo(record, true)
	}
	// Judging a deep fork takes the tip there. After a valid payload fork choice is about to say
	// where it belongs, and going back first could mean making the journey three times.
	if err == nil && checked.builtOn && (bearsPayload || c.bearsWanted(record)) {
		err = c.reorgTo(record, false)
	} else if wasAtHead && (err != nil || record.Header.Kind == ledger.KindWork) {
		err = cmp.Or(c.reorgTo(c.tree.Head, true), err)
	}
	c.endQuiet()
	c.detours.end(c.config.Clock.Mono(), err == nil && checked.builtOn, c.tree.Tip.Hash != c.tree.Head.Hash)
	if c.tree.Target != nil && c.tree.Target.Header.Hash() == checked.Hash {
		return cmp.Or(err, c.adoptFinality(c.tree.Target))
	}
	return err
}

// admit judges and stores a block.
func (c *Chain) admit(checked *Checked) (*archive.Record, error) {
	header := &checked.Block.Header
	record := c.archive.Record(checked.Hash)
	if record != nil && record.Validated {
		if !c.archive.IsCanonical(record) {
			if err := c.checkDue(checked); err != nil {
				return nil, err
			}
		}
		return record, c.readmit(record)
	}
	parent, err := c.checkHeader(checked)
	if err != nil {
		return nil, err
	}
	c.CountRival(header)
	record = blocktree.ChildRecord(parent, header, checked.Hash)
	if err := c.checkPlan(record); err != nil {
		return nil, err
	}
	if err := c.checkDue(checked); err != nil {
		return nil, err
	}
	if !checked.builtOn && (checked.putOff && !c.tree.Prefers(header) || !c.worthExecuting(header)) {
		c.store(record, checked.Block)
		return record, nil
	}
	if err := c.checkDetour(parent, record, checked); err != nil {
		return nil, err
	}
	return c.validate(parent, record, checked.Contents)
}

// worthExecuting is false for a work block that would not win and cannot be judged cheaply. Under load
// each rival holds much the same transfers as the winner, so executing them all would multiply the load.
//
// A rival terminal block may yet be built on, whatever its size, though seldom once the head is a payload. But judging one on a deep fork means undoing
// the chain and doing it again, while payloads wait, and false timestamps make its siblings nearly free.
func (c *Chain) worthExecuting(header *ledger.Header) bool {
	if header.Kind == ledger.KindStaked || c.tree.Prefers(header) {
		return true
	}
	blocks, shallow := c.forks.Unexecuted(header.Parent)
	small := blocks == 0 && header.TransferCount <= smallTransfersMax
	timely := c.tree.Rule.Terminal(header) && c.tree.Head.Header.Kind == ledger.KindWork
	return shallow && (small || timely)
}

// executeShallow executes a stored block and its stored ancestors, if they are shallow. The tip can then
// change forks in one commit, and never leaves the head for a fork that turns out invalid.
func (c *Chain) executeShallow(record *archive.Record) error {
	if blocks, shallow := c.forks.Unexecuted(record.Hash); blocks == 0 || !shallow {
		return nil
	}
	if err := c.checkPlan(record); err != nil {
		return err
	}
	_, err := c.validate(c.archive.Record(record.Header.Parent), record, c.contents(record))
	return err
}

// judgeStored executes a work block that was only stored, if it is terminal or that is cheap. Consensus
// asks for this when a proposer has built on the block. One on a deep fork waits its turn; see [detours].
func (c *Chain) judgeStored(hash wire.Hash) error {
	record := c.archive.Record(hash)
	if record == nil || record.Validated || record.Header.Height <= c.tree.Floor() {
		return nil
	}
	block := c.archive.Block(record)
	if block == nil {
		return nil // It is damaged, which must not let a proposer end the node.
	}
	contents := blocktree.Contents{Block: block, IDs: block.Body.IDs(c.chainID)}
	return c.importChecked(&Checked{Contents: contents, Hash: hash, builtOn: c.tree.Rule.Terminal(&record.Header)})
}

// WorkBlock returns the header of a valid work block, executing it if it was only stored.
// A block that is not stored is [blocktree.ErrNotFound], and becomes [Wanted].
func (c *Chain) WorkBlock(hash wire.Hash) (ledger.Header, error) {
	for _, terminal := range c.Terminals() {
		if terminal.Hash() == hash {
			return terminal, nil
		}
	}
	c.named.Add(hash, struct{}{})
	record := c.archive.Record(hash)
	if record == nil && !c.refused.Contains(hash) {
		if _, found := c.missed.Get(hash); !found {
			c.missed.Add(hash, c.config.Clock.Mono())
		}
		c.want(hash)
	}
	if record == nil || record.Header.Kind != ledger.KindWork {
		return ledger.Header{}, fmt.Errorf("work block %s: %w", hash.Short(), blocktree.ErrNotFound)
	}
	if !record.Validated {
		if err := c.inTurn(func() error { return c.judgeStored(hash) }); err != nil {
			return ledger.Header{}, err
		}
		record = c.archive.Record(hash)
	}
	if record == nil || !record.Validated {
		return ledger.Header{}, fmt.Errorf("work block %s is on a losing fork: %w", hash.Short(), blocktree.ErrNotFound)
	}
	return record.Header, nil
}

// readmit answers for a block that was validated before, perhaps under other settings.
func (c *Chain) readmit(record *archive.Record) error {
	if c.tree.Final != nil && c.archive.IsCanonical(record) {
		return nil
	}
	if err := c.checkPlan(record); err != nil {
		return err
	}
	c.noteTerminal(record)
	return nil
}

// checkHeader returns the parent of a block that is fit to store.
func (c *Chain) checkHeader(checked *Checked) (*archive.Record, error) {
	header := &checked.Block.Header
	if refusal, found := c.refused.Get(checked.Hash); found {
		return nil, refusal
	}
	if refusal, found := c.refused.Get(header.Parent); found {
		c.refused.Add(checked.Hash, refusal)
		return nil, refusal
	}
	if checked.fault != nil {
		return nil, c.remember(c.tree.Refuse(blocktree.ErrInvalid, header, checked.fault))
	}
	if err := c.remember(c.tree.CheckAlone(header)); err != nil {
		return nil, err
	}
	if c.tree.LacksAccounts {
		return nil, errLacksAccounts
	}
	parent := c.archive.Record(header.Parent)
	if parent == nil {
		if header.Height > 0 && header.Height <= c.tree.Meta.From {
			return nil, fmt.Errorf("%w: block %s is older than all that it keeps", blocktree.ErrNoHistory, header.Ref())
		}
		if header.Kind == ledger.KindStaked {
			c.want(header.Parent)
			c.parentless.Add(checked.Hash, c.tree.Plan)
		}
		return nil, unknownParent(header)
	}
	if err := headers.CheckChild(&parent.Header, header, c.Genesis().BlockTimeMs); err != nil {
		return nil, c.remember(c.tree.Refuse(blocktree.ErrInvalid, header, err))
	}
	if floor := c.tree.Floor(); header.Height <= floor {
		return nil, c.remember(c.tree.Refuse(blocktree.ErrStale, header, fmt.Errorf("the chain is fixed up to height %d", floor)))
	}
	return parent, nil
}

func unknownParent(header *ledger.Header) error {
	return fmt.Errorf("%w: block %s extends %s", blocktree.ErrUnknownParent, header.Ref(), header.Parent.Short())
}

// StillParentless returns [blocktree.ErrUnknownParent] if a payload's last import did, and another would. It takes no turn.
// The consensus layer offers a transition block several times a second for as long as the mined chain is being fetched.
func (c *Chain) StillParentless(header *ledger.Header) error {
	plan, found := c.parentless.Peek(header.Hash())
	if !found || plan != c.Plan() || c.Has(header.Parent) || c.refused.Contains(header.Parent) {
		return nil
	}
	c.want(header.Parent)
	return unknownParent(header)
}

// checkPlan refuses a block, whose parent is stored, that this node's settings rule out.
func (c *Chain) checkPlan(record *archive.Record) error { return c.remember(c.tree.Check(record)) }

// branchFor returns a block's branch, for a child of that kind. It moves the tip there if nothing less will do.
func (c *Chain) branchFor(record *archive.Record, child ledger.Kind) (branch.Branch, error) {
	if err := c.executeShallow(record); err != nil {
		return branch.Branch{}, err
	}
	if b, live := c.forks.Live(record.Hash); live {
		return b, c.tree.CheckFork(record, b.Fork)
	}
	if child == ledger.KindStaked && c.tree.LeavesWanted(record) {
		return branch.Branch{}, fmt.Errorf("%w: it is executing a fork far from block %s", readiness.ErrSyncing, record.Ref())
	}
	if err := c.reorgTo(record, false); err != nil {
		return branch.Branch{}, err
	}
	return c.forks.Tip(), nil
}

// validate executes a block, and stores it if it is valid.
func (c *Chain) validate(parent, record *archive.Record, contents blocktree.Contents) (*archive.Record, error) {
	on, err := c.branchFor(parent, record.Header.Kind)
	if err != nil {
		return nil, c.inherit(record.Hash, err)
	}
	n, err := c.execute(on, record, contents)
	if err != nil {
		c.discard(record, err)
		return nil, err
	}
	c.store(n.Record, contents.Block)
	c.forks.Add(n)
	c.noteTerminal(n.Record)
	if n.Terminal == parent.Hash {
		// A vote for a transition block vouches for work blocks that no beacon block carries.
		c.Sync()
		c.log.Info("validated a transition block", "block", n.Ref(), "terminal", parent.Ref())
	}
	// A branch of payloads that has outgrown memory takes the tip with it.
	if n.Header.Kind == ledger.KindStaked && append(on.Side, n).Outgrown() && !c.tree.LeavesWanted(n.Record) {
		err = c.reorgTo(n.Record, false)
	}
	c.trim()
	return n.Record, err
}

// execute runs a block on its parent's branch, unless it was built here or executed beside the turn. It stores nothing.
func (c *Chain) execute(on branch.Branch, record *archive.Record, contents blocktree.Contents) (*branch.Node, error) {
	n, err := on.Execute(record, contents, c.builder.Take(record.Header))
	return n, c.remember(err)
}

// remember keeps a refusal, if err is one, against the block that it names. The caller has checked the body.
func (c *Chain) remember(err error) error {
	if refusal, is := errors.AsType[*blocktree.Refusal](err); is {
		c.refused.Add(refusal.Block.Hash, refusal)
	}
	return err
}

// inherit passes an ancestor's refusal, if err is one, down to a block.
func (c *Chain) inherit(hash wire.Hash, err error) error {
	if refusal := (*blocktree.Refusal)(nil); errors.As(err, &refusal) {
		c.refused.Add(hash, refusal)
	}
	return err
}

// discard deletes a block that was stored unexecuted and has turned out invalid.
func (c *Chain) discard(record *archive.Record, err error) {
	if !errors.Is(err, blocktree.ErrInvalid) {
		return
	}
	c.log.Warn("refused a block", "error", err)
	batch := c.archive.NewBatch()
	batch.DeleteBlock(record.Ref())
	batch.Commit()
}

func (c *Chain) store(record *archive.Record, block *ledger.Block) {
	batch := c.archive.NewBatchFor(block.Body.Weight())
	archive.LendEncoded(&block.Body, func(body []byte) {
		c.config.Spare.PutEncoded(record.Hash, &block.Header, body)
		batch.PutEncoded(record, block, body)
	})
	batch.Commit()
	c.wanted.Remove(record.Hash)
	if record.Validated {
		// A run of finalized blocks can hold one that was validated alone before.
		if !slices.ContainsFunc(c.recent, func(r *archive.Record) bool { return r.Hash == record.Hash }) {
			c.recent = appendBounded(c.recent, record, recentMax)
		}
		c.publish()
	}
}

// noteTerminal lists a validated block, if it is terminal.
func (c *Chain) noteTerminal(record *archive.Record) {
	listed := func(r *archive.Record) bool { return r.Hash == record.Hash }
	if c.tree.Final != nil || !c.tree.Rule.Terminal(&record.Header) || slices.ContainsFunc(c.terminals, listed) {
		return
	}
	c.terminals = appendBounded(c.terminals, record, terminalsMax)
	c.publish()
	c.log.Info("validated a terminal block; mining is over", "block", record.Ref(),
		"total_work", record.Header.TotalWork, "rivals", len(c.terminals)-1)
}

// appendBounded writes to no element of records, which readers may hold.
func appendBounded(records []*archive.Record, record *archive.Record, countMax int) []*archive.Record {
	return append(records[max(0, len(records)+1-countMax):], record)
}

// Build makes a block on any stored parent. A work block still needs its Nonce, from [work.Search];
// the caller may set that, call [work.Charge], and change nothing else. Importing the block then skips its
// execution. Work on a terminal block, and a payload on any other work block, are [blocktree.ErrWrongSide].
func (c *Chain) Build(request builder.Request) (*ledger.Block, error) {
	return c.BuildFor(context.Background(), request)
}

// BuildFor is [Chain.Build] for a caller that may give up before its turn comes, and the tip is then not moved for it.
// Requests pile up during a long reorg, and each one on the fork that was left would take the tip there and back again.
func (c *Chain) BuildFor(ctx context.Context, request builder.Request) (*ledger.Block, error) {
	request.MayFund = c.config.MayFund
	block, built, err := c.buildBeside(request)
	if built {
		return block, err
	}
	err = c.inTurn(func() error {
		if _, near := c.forks.Live(request.Parent); !near && ctx.Err() != nil {
			return ctx.Err()
		}
		wasAtHead := c.tree.Tip.Hash == c.tree.Head.Hash
		block, err = c.build(request)
		if wasAtHead {
			return cmp.Or(c.reorgTo(c.tree.Head, true), err)
		}
		return err
	})
	return block, err
}

func (c *Chain) build(request builder.Request) (*ledger.Block, error) {
	if c.tree.LacksAccounts {
		return nil, errLacksAccounts
	}
	parent, err := c.lookUp(request.Parent)
	if err != nil {
		return nil, err
	}
	draft, err := builder.Draft(&c.tree, parent, request, c.Genesis())
	if err != nil {
		return nil, err
	}
	on, err := c.branchFor(parent, request.Kind)
	if err != nil {
		return nil, err
	}
	return c.builder.Build(on, draft, request)
}
