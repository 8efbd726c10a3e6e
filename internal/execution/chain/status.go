package chain

import (
	"cmp"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// leaseLeadMs is how long before the threshold head starts to need the lease. From then on, a
	// node that is cut off cannot tell that the handoff has not happened elsewhere.
	leaseLeadMs = 60 * 60 * 1000

	wantedMax = 32
	// wantedFor outlasts the consensus layer's retries, each of which renews it.
	wantedFor = 10 * time.Second
)

// signals is what the rest of the node has said that bears on readiness.
type signals struct {
	hasPeers    bool
	fetching    string
	saidSettled bool // Most of the peers that the node chose say that the handoff is settled.
	lease       clock.Lease
	clockBehind clock.Lease
	emptySlot   uint64
	halt        string // From the consensus layer, which can take it back.
	fault       string // Our own, which only new settings or a restart clear.
}

// Status is where the chain stands, all read at one moment. Nobody may change its headers.
type Status struct {
	// Head is the best block here, whether or not it may be served as the head.
	Head ledger.Header
	// Tip is the last block on disk, which a range of blocks should extend. It differs from Head
	// only in a long move, or while payloads run ahead of fork choice.
	Tip ledger.Header
	// Finalized is nil until the handoff is settled.
	Finalized *ledger.Header
	// Terminal is that of the head's chain, or nil.
	Terminal *ledger.Header
	Phase    handoff.Phase

	// Syncing says why head may not be served, and is empty if it may. This is the one readiness answer.
	Syncing string
	// ServesFinal says whether what is final may be served.
	ServesFinal bool
	// Halted says why the node has stopped serving altogether, if it has.
	Halted string
	// ClockJumps counts the jumps of the clock since the start.
	ClockJumps uint64

	// HistoryFrom is the lowest height held, and Floor the height up to which no fork is accepted.
	HistoryFrom, Floor uint64
	// Eras is the lowest era whose closing proof is not held.
	Eras uint64
}

// Status never fails, and never waits for more than a commit.
func (c *Chain) Status() Status {
	c.mu.RLock()
	defer c.mu.RUnlock()
	status := Status{
		Head: c.head.Header, Tip: c.tip.Header, Terminal: c.terminal(), Phase: c.phase(),
		Syncing: c.syncing(), ServesFinal: c.checkServing() == nil, Halted: c.halted(),
		HistoryFrom: c.meta.From, Floor: c.floor(), Eras: c.eras,
	}
	status.ClockJumps, _ = c.noticeJumps()
	if c.final != nil {
		status.Finalized = &c.final.Header
	}
	return status
}

// Head is [Status].Head, for callers that need nothing else.
func (c *Chain) Head() ledger.Header {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.head.Header
}

// SetPeering tells the chain whether the node has peers, and what it is fetching or why else its peers
// leave the head in doubt, if they do. Until the first call it has no peers. Both count only in the work era.
func (c *Chain) SetPeering(hasPeers bool, fetching string) {
	if c.config.PeeringRenewed {
		c.pauses.report(c.config.Clock.Mono())
	}
	c.mu.RLock()
	same := c.signals.hasPeers == hasPeers && c.signals.fetching == fetching
	c.mu.RUnlock()
	if !same {
		c.publish(func() { c.signals.hasPeers, c.signals.fetching = hasPeers, fetching })
	}
}

// SetSaidSettled tells the chain whether most of the peers that the node chose say that the handoff is settled.
func (c *Chain) SetSaidSettled(said bool) {
	c.mu.RLock()
	same := c.signals.saidSettled == said
	c.mu.RUnlock()
	if !same {
		c.publish(func() { c.signals.saidSettled = said })
	}
}

// Halt stops all answers until a restart or new settings. It is for whoever finds that the
// finalized chain holds a block which this node refuses.
func (c *Chain) Halt(reason string) {
	c.rememberHalt()
	c.publish(func() {
		if c.signals.fault == "" {
			c.signals.fault = reason
			c.log.Error("stopped serving", "reason", reason)
		}
	})
}

func (c *Chain) halted() string { return cmp.Or(c.signals.fault, c.signals.halt) }

// syncing returns why head may not be served now. The caller holds mu.
func (c *Chain) syncing() string {
	reason := c.whyNotAtHead()
	if reason == "" && !c.caughtUp.Load() {
		c.caughtUp.Store(true)
	}
	return reason
}

func (c *Chain) whyNotAtHead() string {
	switch {
	case c.halted() != "":
		return "stopped serving: " + c.halted()
	case c.signals.clockBehind.Left(c.config.Clock.Read()) > 0:
		return "the clock is behind a block that the network has certified: " + clockRemedy
	case !c.headAllowed:
		return "checking its chain against the handoff settings"
	case c.backfilling():
		return cmp.Or(c.signals.fetching, fmt.Sprintf("fetching the %d blocks before its snapshot", c.meta.From-c.meta.BackfillTo))
	case c.target != nil:
		return cmp.Or(c.signals.fetching, fmt.Sprintf("catching up from height %d to the finalized block at %d", c.tip.Header.Height, c.target.Header.Height))
	case c.tip.Hash != c.head.Hash:
		return fmt.Sprintf("moving between blocks, now at height %d", c.tip.Header.Height)
	}
	if reason := c.whyPlanIsNotFollowed(); reason != "" {
		return reason
	}
	_, jumped := c.noticeJumps()
	if c.headIsEarly() {
		return cmp.Or(jumped, "the head is dated ahead of this machine's clock, which is slow or was fast; "+
			"check it (NTP), and the node will recover by itself")
	}
	leased := c.signals.lease.Left(c.config.Clock.Read()) > 0
	if !c.pastWork() {
		switch {
		case jumped != "":
			return jumped
		case c.pauses.recent(c.config.Clock.Mono()):
			return "the process was paused, and is finding out what its peers have mined since"
		case c.signals.fetching != "":
			return c.signals.fetching
		case !c.signals.hasPeers:
			return "no peers"
		case !leased && c.mayHaveMissedHandoff():
			return "the network may have switched to stake, and the consensus layer does not vouch for this mined " +
				"head: check that it runs, and if this node has missed a plan, get the current network file and " +
				"run `larchmont network install` with it"
		case !c.nearHandoff():
			return ""
		}
	}
	if !leased {
		return cmp.Or(jumped, "the consensus layer does not vouch for the head: it is down, catching up or cut off")
	}
	return ""
}

func (c *Chain) nearHandoff() bool {
	rule := c.Rule()
	return !rule.Pinned.IsZero() || rule.Armed() && work.Within(&c.head.Header, rule.Threshold, leaseLeadMs, c.genesis.BlockTimeMs)
}

func (c *Chain) checkAtHead() error {
	if reason := c.syncing(); reason != "" {
		return fmt.Errorf("%w: %s", ErrSyncing, reason)
	}
	return nil
}

// checkServing lets what is final be served by a node that has fallen behind, but not by one that
// has never caught up, whose disk may be old.
func (c *Chain) checkServing() error {
	if c.caughtUp.Load() && c.halted() == "" && !c.backfilling() {
		return nil
	}
	return c.checkAtHead()
}

func (c *Chain) checkFinal() error {
	if err := c.checkServing(); err != nil {
		return err
	}
	if c.final == nil {
		return ErrNoFinality
	}
	return nil
}

// Wanted is what the chain needs from peers, beyond heavier work.
type Wanted struct {
	// Blocks are to be fetched by hash, with their missing ancestors: terminal blocks and the
	// parents of payloads. They may not exist, so they must not count as fetching.
	Blocks []wire.Hash
	// Finalized, if set, is final and not connected. It becomes final here when it is imported.
	Finalized *ledger.Header
	// Backfill, if its hash is set, is the next block for [Chain.Backfill], which goes on down to BackfillTo.
	Backfill   ledger.Ref
	BackfillTo uint64
}

// Wanted says what to fetch now.
func (c *Chain) Wanted() Wanted {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var wanted Wanted
	for _, hash := range c.wanted.Keys() {
		if until, found := c.wanted.Peek(hash); found && c.config.Clock.Mono().Before(until) {
			wanted.Blocks = append(wanted.Blocks, hash)
		}
	}
	if pinned := c.Rule().Pinned; !pinned.IsZero() && !c.pastWork() && !c.refused.Contains(pinned) {
		wanted.Blocks = append(wanted.Blocks, pinned)
	}
	// A chain that leaves out the deposit block can have more work than any that peers offer.
	if c.lacksDepositBlock() && c.target == nil && c.head.Header.Height > 0 {
		wanted.Blocks = append(wanted.Blocks, c.depositBlock().Hash)
	}
	if c.target != nil {
		wanted.Finalized = &c.target.Header
	}
	if c.backfilling() {
		wanted.Backfill = ledger.Ref{Height: c.meta.From - 1, Hash: c.archive.HashAt(c.meta.From - 1)}
		wanted.BackfillTo = c.meta.BackfillTo
	}
	return wanted
}

func (c *Chain) want(hash wire.Hash) {
	now := c.config.Clock.Mono()
	until, _ := c.wanted.Peek(hash)
	c.wanted.Add(hash, now.Add(wantedFor))
	if !now.Before(until) {
		c.publish(func() {})
	}
}
