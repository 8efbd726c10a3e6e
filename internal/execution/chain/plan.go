package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// This file is the one place that decides whether a node takes a network file's handoff section: when
// the engine starts, and when the file changes. The consensus process runs whatever is taken here.

// SetSettings arms or overrides the handoff on a running node, and drops whatever blocks the new
// settings rule out. If they do not fit the chain that is held, it changes nothing and says why.
func (c *Chain) SetSettings(section *network.Handoff) error {
	plan := blocktree.PlanOf(section)
	if err := handoff.CheckChange(c.Settings(), section); err != nil {
		return err
	}
	// Before its turn, since this verifies a signature for each validator.
	checked, err := c.checkGenesis(plan)
	if err != nil {
		return err
	}
	return c.alone(func() error {
		old, next := c.tree.Plan, c.tree
		if err := handoff.CheckChange(old.Section, section); err != nil || old.Digest == plan.Digest {
			return err
		}
		replaces := !old.Genesis.IsZero() && old.Genesis != plan.Genesis
		if replaces && c.knowsOfHandoff() {
			return errHandedOff
		}
		if next.Plan = c.tree.Overruled(plan, c.certified, c.keptPlans); old.Genesis != plan.Genesis {
			if err := next.CheckDepositBlockIsKnown(); err != nil {
				return err
			}
		}
		if err := next.CheckPlan(); err != nil {
			return err
		}
		c.log.Info("the handoff settings changed", "rule", next.Rule.String(), "digest", plan.Digest.Short())
		err := c.adoptPlan(next.Plan)
		if replaces {
			c.keptPlans = nil
			c.eras.Lock()
			c.publisher.Signal(func(s *query.Signals) { s.Eras, s.EmptySlot = 0, 0 })
			c.eras.Unlock()
		}
		if checked {
			c.noteGenesisChecked()
		}
		return err
	})
}

var errHandedOff = errors.New("the validators of this node's beacon genesis have handed off, so no other can replace it; " +
	"tell the network file's signers at once")

// knowsOfHandoff reports whether a payload is final or notarized, though the node may not have it yet.
func (c *Chain) knowsOfHandoff() bool {
	return c.tree.Final != nil || c.tree.Target != nil || c.certified != (handoff.Certified{})
}

// adoptPlan puts a plan in force that has passed its checks. Once the handoff is settled, none rules out a block.
func (c *Chain) adoptPlan(plan *blocktree.Plan) error {
	if c.tree.Plan = plan; c.tree.Final != nil {
		c.publish()
		return nil
	}
	// Verdicts, and the promise that a branch in memory is allowed, date from the old settings.
	c.headAllowed, c.terminals = false, nil
	c.refused.Purge()
	c.builder.Trim(nil, 0)
	c.forks.DropSides()
	c.shareNodes()
	c.publish()
	c.offers.reset()
	c.publisher.Signal(func(s *query.Signals) { s.Fault, s.MiningSlot = "", 0 })
	return c.obeySettings()
}

// checkStartingSettings applies the checks of [Chain.SetSettings] to the file that the node starts with.
func (c *Chain) checkStartingSettings() error {
	if c.tree.Final != nil && c.tree.Meta.Settings != c.tree.Lasting() {
		return errors.New("the handoff settled under another beacon genesis than the network file has; " +
			"run `larchmont network install` with the current file")
	}
	c.tree.Plan = c.tree.Overruled(c.tree.Plan, handoff.Certified{}, nil)
	c.publish()
	if err := c.tree.CheckPlan(); err != nil {
		return err
	}
	return c.checkGenesisOnce()
}

// checkGenesis compares a beacon genesis with the chain: the deposit block's height with its hash, and
// the first validators with the deposits. It reports whether it has done so. It cannot before the node
// has that block, and a node that began from a snapshot after the handoff takes the file on trust.
func (c *Chain) checkGenesis(plan *blocktree.Plan) (checked bool, err error) {
	if plan.Genesis.IsZero() {
		return false, nil
	}
	now, deposit := c.Now(), plan.Deposit
	defer now.Close()
	header, held := c.Header(deposit.Hash)
	if held && (header.Height != deposit.Height || header.Kind != ledger.KindWork) {
		return false, fmt.Errorf("%w (it names deposit block %s, and that hash is of %s block %d)",
			handoff.ErrWrongGenesis, deposit, header.Kind, header.Height)
	}
	if now.Meta.Genesis == plan.Genesis {
		return false, nil
	}
	ours := now.HashAt(deposit.Height)
	underSnapshot := ours.IsZero() && deposit.Height < now.Meta.From
	if deposit.Height > 0 && ours != deposit.Hash && !underSnapshot {
		return false, nil
	}
	if deposits, missing := now.DepositsUpTo(deposit.Height); missing == nil {
		err = handoff.CheckGenesis(&network.File{Genesis: *c.Genesis(), Handoff: plan.Section}, deposits, c.stopping)
		return err == nil, err
	}
	return false, nil
}

// checkGenesisOnce checks the beacon genesis in force, as soon as the chain allows that.
func (c *Chain) checkGenesisOnce() error {
	checked, err := c.checkGenesis(c.tree.Plan)
	if checked {
		c.noteGenesisChecked()
	}
	return err
}

func (c *Chain) noteGenesisChecked() {
	c.tree.Meta.Genesis = c.tree.Genesis
	c.commitMeta(c.archive.NewBatch())
	c.log.Info("the beacon genesis follows from the deposits", "validators", len(c.tree.Section.Beacon.Validators))
}

// obeySettings takes the head back to the last block that the settings allow, and then on to the
// best one that is stored. It also finishes a reorg that a crash interrupted.
func (c *Chain) obeySettings() error {
	head := c.tree.LastAllowed(c.tree.Head)
	if head.Hash != c.tree.Head.Hash {
		c.log.Warn("dropping blocks that the handoff settings rule out; their transfers go back to the pool",
			"blocks", c.tree.Head.Header.Height-head.Header.Height, "head", head.Ref())
	}
	// Payloads that ran ahead of fork choice are progress in catching up, and are kept.
	runningAhead := head == c.tree.Head && c.tree.Tip.Header.Kind == ledger.KindStaked &&
		c.archive.IsCanonical(head) && c.tree.LastAllowed(c.tree.Tip) == c.tree.Tip
	if !runningAhead {
		if err := c.reorgTo(head, true); errors.Is(err, ErrClosed) {
			return err
		} else if err != nil {
			return fmt.Errorf("the handoff settings do not fit this node's history; delete the engine's data and let it catch up: %w", err)
		}
	}
	c.forks.DropSides()
	c.shareNodes()
	// Each round looks only a little way above the head.
	for last := (*archive.Record)(nil); c.tree.Final == nil && (last == nil || last.Hash != c.tree.Head.Hash); {
		last = c.tree.Head
		c.reconsider()
	}
	c.headAllowed = true
	c.publish()
	return nil
}

// reconsider puts stored work blocks through fork choice again. Nobody will send them twice, yet a
// crash may have come between storing one and adopting it, or new settings may have changed its worth.
func (c *Chain) reconsider() {
	const below, above = 16, 256
	last := &c.tree.Head.Header
	if terminal := c.archive.Record(c.tree.Head.Terminal); terminal != nil {
		last = &terminal.Header
	}
	refs := c.archive.Stored(last.Height-min(last.Height, below), last.Height+above)
	for _, ref := range slices.Concat([]ledger.Ref{c.tree.Deposit}, refs, []ledger.Ref{{Hash: c.tree.Rule.Pinned}}) {
		record := c.archive.Record(ref.Hash)
		if record == nil || record.Header.Kind != ledger.KindWork ||
			!c.tree.Rule.Terminal(&record.Header) && !c.tree.Prefers(&record.Header) {
			continue
		}
		if c.archive.Block(record) == nil {
			continue // It is damaged.
		}
		if err := c.importChecked(&Checked{Contents: c.contents(record), Hash: record.Hash}); err != nil {
			c.log.Debug("passed over a stored block", "error", err)
		}
	}
}
