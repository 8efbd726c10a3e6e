package chain

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// This file is the one place that decides whether a node takes a network file's handoff section: when
// the engine starts, and when the file changes. The consensus process runs whatever is taken here.

// emptySlotsMax is how long after a terminal block the beacon chain may go on without a payload
// before the node stops serving. Any honest proposer who has the node's settings would have added one.
const emptySlotsMax = 8

// SetSettings arms or overrides the handoff on a running node, and drops whatever blocks the new
// settings rule out. If they do not fit the chain that is held, it changes nothing and says why.
func (c *Chain) SetSettings(section *network.Handoff) error {
	next := settingsOf(section)
	if err := handoff.CheckChange(c.Settings(), section, c.Status().Phase); err != nil {
		return err
	}
	// Before its turn, since this verifies a signature for each validator.
	checked, err := c.checkGenesis(next)
	if err != nil {
		return err
	}
	return c.inTurn(func() error {
		old := c.settings.Load()
		if err := handoff.CheckChange(old.section, section, c.phase()); err != nil || old.digest == next.digest {
			return err
		}
		if old.genesis != next.genesis {
			if err := c.checkDepositBlockIsKnown(section.Beacon.DepositBlock); err != nil {
				return err
			}
		}
		if err := c.swapSettings(old, next); err != nil {
			return err
		}
		if checked {
			c.noteGenesisChecked()
		}
		// Verdicts, and the promise that a branch in memory is allowed, date from the old settings.
		c.refused.Purge()
		c.built = nil
		c.nodes.drop(func(n *node) bool { return !c.archive.IsCanonical(n.Record) })
		c.log.Info("the handoff settings changed", "rule", c.Rule().String(), "digest", next.digest.Short())
		return c.obeySettings()
	})
}

// swapSettings keeps the old settings if the next do not fit the blocks that are held.
func (c *Chain) swapSettings(old, next *settings) (err error) {
	c.publish(func() {
		c.settings.Store(next)
		if err = c.checkFit(); err != nil {
			c.settings.Store(old)
			return
		}
		c.headAllowed, c.terminals, c.rivals, c.late, c.signals.fault = false, nil, nil, nil, ""
	})
	return err
}

// checkStartingSettings applies the checks of [Chain.SetSettings] to the file that the node starts with.
func (c *Chain) checkStartingSettings() error {
	settings := c.settings.Load()
	if c.final != nil && c.meta.Settings != settings.digest {
		return fmt.Errorf("the handoff settled under other settings (%s) than the network file has (%s); "+
			"run `larchmont network install` with the file that it settled under",
			c.meta.Settings.Short(), settings.digest.Short())
	}
	if err := c.checkFit(); err != nil {
		return err
	}
	return c.checkGenesisOnce()
}

// checkFit refuses settings, already in force, that replace a beacon genesis which has passed its
// check, undo a block which cannot be undone, or pin a block which is not mined.
func (c *Chain) checkFit() error {
	if c.final != nil {
		return nil
	}
	if genesis := c.settings.Load().genesis; !genesis.IsZero() && !c.meta.Genesis.IsZero() && genesis != c.meta.Genesis {
		return errors.New("the network file has another beacon genesis than this node has run; " +
			"install the earlier file, or stop the node and delete its engine and consensus folders")
	}
	if floor := c.archive.RecordAt(c.floor()); floor != nil {
		if _, cause := c.settingsFault(floor); cause != nil {
			return fmt.Errorf("the settings rule out block %s, which cannot be undone (%w); choose a later end to mining",
				floor.Ref(), cause)
		}
	}
	if pinned := c.archive.Record(c.Rule().Pinned); pinned != nil && pinned.Header.Kind != ledger.KindWork {
		return fmt.Errorf("the settings pin block %s, which is not mined; pin a work block", pinned.Ref())
	}
	return nil
}

// checkDepositBlockIsKnown keeps a mistyped hash from making a running node drop all the blocks above
// that height. A node that really is on another fork takes the file when it starts.
func (c *Chain) checkDepositBlockIsKnown(deposit ledger.Ref) error {
	if ours := c.archive.HashAt(deposit.Height); deposit.Height > 0 && !ours.IsZero() && ours != deposit.Hash &&
		c.archive.Record(deposit.Hash) == nil {
		return fmt.Errorf("this node has never seen deposit block %s, and has %s at that height; compare the file "+
			"with the publisher's, and if it is right, stop the node, install it and start again", deposit, ours.Short())
	}
	return nil
}

// checkGenesis compares a beacon genesis with the chain: the deposit block's height with its hash, and
// the first validators with the deposits. It reports whether it has done so. It cannot before the node
// has that block, and a node that began from a snapshot after the handoff takes the file on trust.
func (c *Chain) checkGenesis(settings *settings) (checked bool, err error) {
	if settings.genesis.IsZero() {
		return false, nil
	}
	deposit := settings.section.Beacon.DepositBlock
	if record := c.archive.Record(deposit.Hash); record != nil {
		if header := &record.Header; header.Height != deposit.Height || header.Kind != ledger.KindWork {
			return false, fmt.Errorf("%w (it names deposit block %s, and that hash is of %s block %d)",
				handoff.ErrWrongGenesis, deposit, header.Kind, header.Height)
		}
	}
	deposits, due := c.depositsToCheck(settings)
	if !due {
		return false, nil
	}
	err = handoff.CheckGenesis(&network.File{Genesis: *c.genesis, Handoff: settings.section}, deposits)
	return err == nil, err
}

// depositsToCheck returns the deposits up to the deposit block, unless the beacon genesis has been
// checked already or the node does not hold them.
func (c *Chain) depositsToCheck(settings *settings) (deposits []ledger.StakeRequest, due bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	deposit := settings.section.Beacon.DepositBlock
	if c.meta.Genesis == settings.genesis {
		return nil, false
	}
	ours := c.archive.HashAt(deposit.Height)
	underSnapshot := ours.IsZero() && deposit.Height < c.meta.From
	if deposit.Height > 0 && ours != deposit.Hash && !underSnapshot {
		return nil, false
	}
	deposits, err := c.depositsUpTo(deposit.Height)
	return deposits, err == nil
}

// checkGenesisOnce checks the beacon genesis in force, as soon as the chain allows that.
func (c *Chain) checkGenesisOnce() error {
	checked, err := c.checkGenesis(c.settings.Load())
	if checked {
		c.noteGenesisChecked()
	}
	return err
}

func (c *Chain) noteGenesisChecked() {
	meta := c.meta
	meta.Genesis = c.settings.Load().genesis
	c.saveMeta(&meta)
	c.publish(func() { c.meta = meta })
	c.log.Info("the beacon genesis follows from the deposits", "validators", len(c.Settings().Beacon.Validators))
}

// lacksDepositBlock reports whether the head is below the deposit block. The network file says that
// this block is deeply buried, so such a head is not the network's, whatever its work.
func (c *Chain) lacksDepositBlock() bool { return c.head.Header.Height < c.depositBlock().Height }

// rememberHalt keeps on disk that the node has halted under the settings in force. The reason itself is
// lost when either process restarts, and the consensus layer may take minutes to find it again.
func (c *Chain) rememberHalt() {
	digest := c.Digest()
	if last := c.haltedUnder.Swap(&digest); last == nil || *last != digest {
		c.archive.PutHaltedUnder(digest)
	}
}

// mayHaveMissedHandoff reports whether a mined head needs the lease, however far it is from the threshold
// in this node's file. What peers say is not proved, but the beacon chain overrules them once it has begun. A file
// with no beacon genesis can neither prove them right nor wrong, and then stopping is the smaller harm: most of a
// node's chosen peers could starve it of blocks in any case. The caller holds mu.
func (c *Chain) mayHaveMissedHandoff() bool {
	settings := c.settings.Load()
	if halted := c.haltedUnder.Load(); halted != nil && *halted == settings.digest {
		return true
	}
	if !c.signals.saidSettled || settings.section == nil {
		return false
	}
	return settings.genesis.IsZero() || settings.section.Beacon.TimeMs <= c.config.Clock.NowMs()
}

// whyPlanIsNotFollowed returns a reason not to serve the head, if the chain that is held or the beacon
// chain shows that the network is not where this node's file says. The caller holds mu.
func (c *Chain) whyPlanIsNotFollowed() string {
	if c.final != nil {
		return ""
	}
	if c.lacksDepositBlock() {
		return fmt.Sprintf("%s; it has not reached the deposit block, %s, and if it never does, compare the network "+
			"file with the publisher's", cmp.Or(c.signals.fetching, "catching up"), c.depositBlock())
	}
	// Under a plan that ends mining later, or never, validators go on finalizing empty blocks and
	// renewing the lease, while miners build on a block that is terminal only here.
	terminal, settings := c.terminal(), c.Settings()
	if terminal == nil || settings.Beacon == nil || c.signals.emptySlot == 0 {
		return ""
	}
	beacon := settings.Beacon
	if beacon.TimeMs+c.signals.emptySlot*beacon.SlotMs > terminal.TimeMs+emptySlotsMax*beacon.SlotMs {
		return fmt.Sprintf("this node's network file ends mining at block %d, but the validators have gone on without "+
			"a handoff; unless they are still installing that file, they have another plan: get the current file, "+
			"and run `larchmont network install` with it", terminal.Height)
	}
	return ""
}
