package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// terminalsMax bounds only the list. A terminal block that falls off it is still found by hash.
const terminalsMax = 64

// settings keeps the digest, which is costly because it covers every validator.
type settings struct {
	section *network.Handoff
	digest  wire.Hash
	genesis wire.Hash // The hash of the beacon genesis, or zero if there is none.
}

func settingsOf(section *network.Handoff) *settings {
	s := &settings{section: section, digest: section.Digest()}
	if section != nil && section.Beacon != nil {
		s.genesis = section.Beacon.Hash()
	}
	return s
}

// Settings returns the handoff section in force, which nobody may change. It is nil on the old rules.
func (c *Chain) Settings() *network.Handoff { return c.settings.Load().section }

// Digest is that of the settings in force.
func (c *Chain) Digest() wire.Hash { return c.settings.Load().digest }

// Rule returns the rule for terminal blocks that is in force.
func (c *Chain) Rule() handoff.Rule { return handoff.RuleOf(c.Settings()) }

// depositBlock is the checkpoint. Its height is zero if there is none.
func (c *Chain) depositBlock() ledger.Ref {
	if settings := c.Settings(); settings != nil && settings.Beacon != nil {
		return settings.Beacon.DepositBlock
	}
	return ledger.Ref{}
}

// obeySettings takes the head back to the last block that the settings allow, and then on to the
// best one that is stored. It also finishes a move that a crash interrupted.
func (c *Chain) obeySettings() error {
	head := c.lastAllowed(c.head)
	if head.Hash != c.head.Hash {
		c.log.Warn("dropping blocks that the handoff settings rule out; their transfers go back to the pool",
			"blocks", c.head.Header.Height-head.Header.Height, "head", head.Ref())
	}
	// Payloads that ran ahead of fork choice are progress in catching up, and are kept.
	runningAhead := head == c.head && c.tip.Header.Kind == ledger.KindStaked && c.archive.IsCanonical(head) && c.lastAllowed(c.tip.Record) == c.tip.Record
	if !runningAhead {
		if err := c.reorgTo(head, true); errors.Is(err, ErrClosed) {
			return err
		} else if err != nil {
			return fmt.Errorf("the handoff settings do not fit this node's history; delete the engine's data and let it catch up: %w", err)
		}
	}
	c.nodes.drop(func(n *node) bool { return !c.archive.IsCanonical(n.Record) })
	// Each round looks only a little way above the head.
	for last := (*archive.Record)(nil); c.final == nil && (last == nil || last.Hash != c.head.Hash); {
		last = c.head
		c.reconsider()
	}
	c.publish(func() { c.headAllowed = true })
	return nil
}

// reconsider puts stored work blocks through fork choice again. Nobody will send them twice, yet a
// crash may have come between storing one and adopting it, or new settings may have changed its worth.
func (c *Chain) reconsider() {
	const below, above = 16, 256
	last := &c.head.Header
	if terminal := c.archive.Record(c.head.Terminal); terminal != nil {
		last = &terminal.Header
	}
	refs := c.archive.Stored(last.Height-min(last.Height, below), last.Height+above)
	for _, ref := range slices.Concat([]ledger.Ref{c.depositBlock()}, refs, []ledger.Ref{{Hash: c.Rule().Pinned}}) {
		record := c.archive.Record(ref.Hash)
		if record == nil || record.Header.Kind != ledger.KindWork || !c.Rule().Terminal(&record.Header) && !c.prefers(&record.Header) {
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

func (c *Chain) lastAllowed(head *archive.Record) *archive.Record {
	if c.final != nil {
		return head
	}
	if deposit := c.depositBlock(); deposit.Height > 0 {
		if rival := c.ancestorAt(head, deposit.Height); rival != nil && rival.Hash != deposit.Hash {
			head = rival
		}
	}
	for {
		if _, cause := c.settingsFault(head); cause == nil {
			return head
		}
		parent := c.archive.Record(head.Header.Parent)
		if parent == nil {
			return head
		}
		head = parent
	}
}

// ancestorAt returns nil if the block's chain does not reach that height, or it is not held.
func (c *Chain) ancestorAt(record *archive.Record, height uint64) *archive.Record {
	for record != nil && record.Header.Height > height {
		if c.archive.IsCanonical(record) {
			return c.archive.RecordAt(height)
		}
		record = c.archive.Record(record.Header.Parent)
	}
	if record == nil || record.Header.Height != height {
		return nil
	}
	return record
}

// checkAlone refuses what the settings rule out from a header alone, so that nobody fetches the
// ancestors of a shadow block.
func (c *Chain) checkAlone(header *ledger.Header) error {
	if cause := c.faultAlone(header); cause != nil {
		return c.refuse(ErrWrongSide, header, cause)
	}
	return nil
}

func (c *Chain) faultAlone(header *ledger.Header) error {
	rule := c.Rule()
	switch {
	case header.Kind == ledger.KindWork && rule.Shadow(header):
		return fmt.Errorf("it is mined past a terminal block (%s)", rule)
	case header.Height < c.depositBlock().Height && (header.Kind == ledger.KindStaked || rule.Terminal(header)):
		return fmt.Errorf("its chain ends mining below the deposit block, %s", c.depositBlock())
	case header.Kind == ledger.KindWork && !rule.Pinned.IsZero():
		if pinned := c.archive.Record(rule.Pinned); pinned != nil && header.Height > pinned.Header.Height {
			return fmt.Errorf("it is mined above the pinned terminal block, %s", pinned.Ref())
		}
	case header.Kind == ledger.KindStaked && !rule.Armed():
		return errors.New("it is staked, and this node's network file arms no handoff")
	case header.Kind == ledger.KindStaked && rule.Pinned.IsZero() && header.TotalWork < rule.Threshold:
		return fmt.Errorf("%w: its chain stopped mining at total work %d, and the rule here is %s", handoff.ErrNotTerminal, header.TotalWork, rule)
	}
	return nil
}

// checkSettings refuses a block, whose parent is stored, that this node's settings rule out.
func (c *Chain) checkSettings(record *archive.Record) error {
	if kind, cause := c.settingsFault(record); cause != nil {
		return c.refuse(kind, &record.Header, cause)
	}
	return nil
}

func (c *Chain) settingsFault(record *archive.Record) (kind, cause error) {
	header := &record.Header
	if cause := c.faultAlone(header); cause != nil {
		return ErrWrongSide, cause
	}
	if deposit := c.depositBlock(); deposit.Height > 0 && header.Height == deposit.Height && record.Hash != deposit.Hash {
		return ErrStale, fmt.Errorf("the deposit block at that height is %s", deposit.Hash.Short())
	}
	if header.Kind == ledger.KindWork {
		return nil, nil
	}
	if c.final != nil {
		if record.Terminal != c.final.Terminal {
			return ErrStale, fmt.Errorf("the handoff settled on terminal block %s", c.meta.Terminal.Ref())
		}
		return nil, nil
	}
	terminal := c.archive.Record(record.Terminal)
	if terminal == nil {
		return ErrWrongSide, handoff.ErrNotTerminal
	}
	return ErrWrongSide, c.Rule().CheckTransition(&terminal.Header, header.TimeMs)
}

// noteTerminal lists a validated block, if it is terminal.
func (c *Chain) noteTerminal(record *archive.Record) {
	listed := func(r *archive.Record) bool { return r.Hash == record.Hash }
	if c.final != nil || !c.Rule().Terminal(&record.Header) || slices.ContainsFunc(c.terminals, listed) {
		return
	}
	c.publish(func() { c.terminals = appendBounded(c.terminals, record, terminalsMax) })
	c.log.Info("validated a terminal block; mining is over", "block", record.Ref(),
		"total_work", record.Header.TotalWork, "rivals", len(c.terminals)-1)
}

// Terminals lists the validated terminal blocks, that of the head's chain first. Once the handoff
// is settled there is one.
func (c *Chain) Terminals() []ledger.Header {
	c.mu.RLock()
	defer c.mu.RUnlock()
	own := c.terminal()
	if own == nil {
		return nil
	}
	headers := []ledger.Header{*own}
	for _, rival := range c.terminals {
		if rival.Header != *own {
			headers = append(headers, rival.Header)
		}
	}
	return headers
}

// terminal returns the terminal block of the head's chain, or nil.
func (c *Chain) terminal() *ledger.Header {
	switch {
	case c.final != nil:
		header := c.meta.Terminal
		return &header
	case c.Rule().Terminal(&c.head.Header):
		return &c.head.Header
	case c.head.Terminal.IsZero():
		return nil // Every call of a client comes this way, and should not ask the disk.
	}
	if record := c.archive.Record(c.head.Terminal); record != nil {
		return &record.Header
	}
	return nil
}

func (c *Chain) phase() handoff.Phase { return handoff.PhaseOf(c.pastWork(), c.final != nil) }

// WorkBlock returns the header of a valid work block, executing it if it was only stored.
// A block that is not stored is [ErrNotFound], and becomes [Wanted].
func (c *Chain) WorkBlock(hash wire.Hash) (ledger.Header, error) {
	for _, terminal := range c.Terminals() {
		if terminal.Hash() == hash {
			return terminal, nil
		}
	}
	record := c.archive.Record(hash)
	if record == nil && !c.refused.Contains(hash) {
		c.want(hash)
	}
	if record == nil || record.Header.Kind != ledger.KindWork {
		return ledger.Header{}, fmt.Errorf("work block %s: %w", hash.Short(), ErrNotFound)
	}
	if !record.Validated {
		if err := c.inTurn(func() error { return c.judgeStored(hash) }); err != nil {
			return ledger.Header{}, err
		}
		record = c.archive.Record(hash)
	}
	if record == nil || !record.Validated {
		return ledger.Header{}, fmt.Errorf("work block %s is on a losing fork: %w", hash.Short(), ErrNotFound)
	}
	return record.Header, nil
}
