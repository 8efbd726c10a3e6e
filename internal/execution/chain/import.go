package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// smallTransfersMax take about as long to execute as a block takes to store.
const smallTransfersMax = 64

// Import takes a block of either era, from anyone. Doing so again is harmless.
//
// A work block becomes the head if its chain is the best. Otherwise it is stored unexecuted until it is,
// unless it is small or terminal and on a shallow fork. A terminal block on a deep one waits until a
// payload extends it. A staked block is always executed and never becomes the head by itself.
// errors.go lists the reasons for not taking one.
func (c *Chain) Import(block *ledger.Block) error {
	checked, err := c.Check(block)
	if err != nil {
		return err
	}
	return c.ImportChecked(checked)
}

// ImportChecked is the rest of [Chain.Import] after [Chain.Check].
func (c *Chain) ImportChecked(checked *Checked) error {
	return c.inTurn(func() error { return c.importChecked(checked) })
}

func (c *Chain) importChecked(checked *Checked) error {
	wasAtHead := c.tip.Hash == c.head.Hash
	record, err := c.admit(checked)
	if err == nil && record.Header.Kind == ledger.KindWork && c.prefers(&record.Header) {
		err = c.reorgTo(record, true)
	}
	// Judging a deep fork takes the tip there. After a valid payload fork choice is about to say
	// where it belongs, and going back first could mean making the journey three times.
	if wasAtHead && (err != nil || record.Header.Kind == ledger.KindWork) {
		err = cmp.Or(c.reorgTo(c.head, true), err)
	}
	if c.target != nil && c.target.Header.Hash() == checked.Hash {
		return cmp.Or(err, c.adoptFinality(c.target))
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
	record = childRecord(parent, header, checked.Hash)
	if err := c.checkSettings(record); err != nil {
		return nil, err
	}
	if err := c.checkDue(checked); err != nil {
		return nil, err
	}
	if !checked.builtOn && !c.worthExecuting(header) {
		c.store(record, checked.Block)
		return record, nil
	}
	return c.validate(parent, record, checked.Contents)
}

// worthExecuting is false for a work block that would not win and cannot be judged cheaply. Under load
// each rival holds much the same transfers as the winner, so executing them all would multiply the load.
//
// A rival terminal block may yet be built on, whatever its size. But judging one on a deep fork means undoing
// the chain and doing it again, while payloads wait, and false timestamps make its siblings nearly free.
func (c *Chain) worthExecuting(header *ledger.Header) bool {
	if header.Kind == ledger.KindStaked || c.prefers(header) {
		return true
	}
	blocks, shallow := c.unexecuted(header.Parent)
	small := blocks == 0 && header.TransferCount <= smallTransfersMax
	return shallow && (small || c.Rule().Terminal(header))
}

// unexecuted counts the blocks that were only stored, from a given one back. They are shallow if they can
// be executed in memory, beside the canonical chain.
func (c *Chain) unexecuted(hash wire.Hash) (blocks int, shallow bool) {
	for transfers := 0; blocks <= branchBlocksMax && transfers <= branchTransfersMax; blocks++ {
		record := c.archive.Record(hash)
		if record == nil || record.Validated {
			on, live := c.liveBranch(hash)
			return blocks, live && !on.side.outgrown()
		}
		hash, transfers = record.Header.Parent, transfers+int(record.Header.TransferCount)
	}
	return blocks, false
}

// executeShallow executes a stored block and its stored ancestors, if they are shallow. The tip can then
// change forks in one commit, and never leaves the head for a fork that turns out invalid.
func (c *Chain) executeShallow(record *archive.Record) error {
	if blocks, shallow := c.unexecuted(record.Hash); blocks == 0 || !shallow {
		return nil
	}
	if err := c.checkSettings(record); err != nil {
		return err
	}
	_, err := c.validate(c.archive.Record(record.Header.Parent), record, c.contents(record))
	return err
}

// judgeStored executes a work block that was only stored, if it is terminal or that is cheap. Consensus
// asks for this when a proposer has built on the block, so a hostile one can cause it once in its slot.
func (c *Chain) judgeStored(hash wire.Hash) error {
	record := c.archive.Record(hash)
	if record == nil || record.Validated || record.Header.Height <= c.floor() {
		return nil
	}
	block := c.archive.Block(record)
	if block == nil {
		return nil // It is damaged, which must not let a proposer end the node.
	}
	contents := Contents{Block: block, IDs: block.Body.IDs(c.chainID)}
	return c.importChecked(&Checked{Contents: contents, Hash: hash, builtOn: c.Rule().Terminal(&record.Header)})
}

// readmit answers for a block that was validated before, perhaps under other settings.
func (c *Chain) readmit(record *archive.Record) error {
	if c.final != nil && c.archive.IsCanonical(record) {
		return nil
	}
	if err := c.checkSettings(record); err != nil {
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
		return nil, c.refuse(ErrInvalid, header, checked.fault)
	}
	if err := c.checkAlone(header); err != nil {
		return nil, err
	}
	parent := c.archive.Record(header.Parent)
	if parent == nil {
		if header.Height > 0 && header.Height <= c.meta.From {
			return nil, fmt.Errorf("%w: block %s is older than all that it keeps", ErrNoHistory, header.Ref())
		}
		if header.Kind == ledger.KindStaked {
			c.want(header.Parent)
		}
		return nil, fmt.Errorf("%w: block %s extends %s", ErrUnknownParent, header.Ref(), header.Parent.Short())
	}
	if err := headers.CheckChild(&parent.Header, header, c.genesis.BlockTimeMs); err != nil {
		return nil, c.refuse(ErrInvalid, header, err)
	}
	if floor := c.floor(); header.Height <= floor {
		return nil, c.refuse(ErrStale, header, fmt.Errorf("the chain is fixed up to height %d", floor))
	}
	return parent, nil
}

// validate executes a block, and stores it if it is valid.
func (c *Chain) validate(parent, record *archive.Record, contents Contents) (*archive.Record, error) {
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
	c.nodes.add(n)
	c.noteTerminal(n.Record)
	if n.Terminal == parent.Hash {
		// A vote for a transition block vouches for work blocks that no beacon block carries.
		c.archive.Sync()
		c.log.Info("validated a transition block", "block", n.Ref(), "terminal", parent.Ref())
	}
	if n.Header.Kind == ledger.KindStaked {
		err = c.follow(append(on.side, n))
	}
	c.trim()
	return n.Record, err
}

// follow takes the tip along a branch of payloads that has outgrown memory.
func (c *Chain) follow(side nodes) (err error) {
	last := side[len(side)-1].Record
	if c.interrupts(last) {
		return nil
	}
	if side.outgrown() {
		err = c.reorgTo(last, false)
	}
	if c.tip.Hash != c.head.Hash {
		c.pursued, c.pursuedAt = last.Ref(), c.config.Clock.Mono()
	}
	return err
}

// inherit passes an ancestor's refusal, if err is one, down to a block.
func (c *Chain) inherit(hash wire.Hash, err error) error {
	if refusal := (*Refusal)(nil); errors.As(err, &refusal) {
		c.refused.Add(hash, refusal)
	}
	return err
}

// discard deletes a block that was stored unexecuted and has turned out invalid.
func (c *Chain) discard(record *archive.Record, err error) {
	if !errors.Is(err, ErrInvalid) {
		return
	}
	c.log.Warn("refused a block", "error", err)
	batch := c.archive.NewBatch()
	batch.DeleteBlock(record.Ref())
	batch.Commit()
}

func (c *Chain) store(record *archive.Record, block *ledger.Block) {
	batch := c.archive.NewBatch()
	batch.PutBlock(record, block)
	batch.Commit()
	c.wanted.Remove(record.Hash)
	if record.Validated {
		c.publish(func() { c.recent = appendBounded(c.recent, record, recentMax) })
	}
}

func appendBounded(records []*archive.Record, record *archive.Record, countMax int) []*archive.Record {
	if len(records) == countMax {
		records = slices.Delete(records, 0, 1)
	}
	return append(records, record)
}

// prefers is fork choice in the work era. Rival terminal blocks tie, and a tie keeps the head.
func (c *Chain) prefers(header *ledger.Header) bool {
	if c.pastWork() {
		return false
	}
	if c.lacksDepositBlock() && header.Height >= c.depositBlock().Height {
		return true // Only the deposit block's chain may reach that height, and it beats any amount of work.
	}
	return c.Rule().Terminal(header) || header.TotalWork > c.head.Header.TotalWork
}

// pastWork reports whether the head is a terminal block or follows one.
func (c *Chain) pastWork() bool {
	return c.head.Header.Kind == ledger.KindStaked || c.Rule().Terminal(&c.head.Header)
}

func (c *Chain) slotMs() uint64 {
	if settings := c.Settings(); settings != nil && settings.Beacon != nil {
		return settings.Beacon.SlotMs
	}
	return network.DefaultRules().SlotMs
}
