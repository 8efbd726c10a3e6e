package chain

import (
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// unaskedTerminalsMax is far more rivals than honest miners make.
	unaskedTerminalsMax = 32
	// unaskedLateMax is likewise for the other work blocks that come once the head is past mining.
	unaskedLateMax = 128

	// wantedMax is twice the forks that the consensus layer keeps. It asks in every slot for the terminal block of each.
	wantedMax = 128
	// wantedFor outlasts the consensus layer's retries, each of which renews it.
	wantedFor = 10 * time.Second
)

// A quota is the first so many blocks of some kind that peers offered, whatever became of them.
type quota []wire.Hash

func (q quota) shutsOut(block wire.Hash, limit int) bool {
	return len(q) == limit && !slices.Contains(q, block)
}

// offers counts the work blocks that come around the end of mining.
type offers struct {
	mu              sync.Mutex
	terminals, late quota
}

// quotaFor returns the quota that a work block counts against, and its limit. The caller holds mu.
func (o *offers) quotaFor(terminal bool) (_ *quota, limit int) {
	if terminal {
		return &o.terminals, unaskedTerminalsMax
	}
	return &o.late, unaskedLateMax
}

func (o *offers) reset() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.terminals, o.late = nil, nil
}

// Contends is [blocktree.Tree.Contends], with a limit for a handoff that stalls.
//
// A stall gives false timestamps room to make blocks cheap, just under the threshold. So terminal blocks are
// counted, valid or not, and past a limit a node that has one takes another only when a payload extends it.
// The blocks just below them are as cheap, so those are counted too, and then taken only as ancestors.
func (c *Chain) Contends(header *ledger.Header) bool {
	now, hash := c.Now(), header.Hash()
	defer now.Close()
	c.offers.mu.Lock()
	defer c.offers.mu.Unlock()
	own, limit := c.offers.quotaFor(now.Rule.Terminal(header))
	if now.PastWork() && (c.offers.terminals.shutsOut(hash, unaskedTerminalsMax) || own.shutsOut(hash, limit)) {
		if !c.wanted.Contains(hash) && hash != *c.needed.Load() {
			return false
		}
	}
	return now.Contends(header) // Being wanted waives only the limit: any proposer can name any block.
}

// CountRival counts a block, whose header has been checked, against the limits of [Chain.Contends].
func (c *Chain) CountRival(header *ledger.Header) {
	now := c.Now()
	defer now.Close()
	terminal := now.Rule.Terminal(header)
	if header.Kind != ledger.KindWork || !terminal && !now.PastWork() {
		return
	}
	c.offers.mu.Lock()
	defer c.offers.mu.Unlock()
	if q, limit := c.offers.quotaFor(terminal); len(*q) < limit && !slices.Contains(*q, header.Hash()) {
		*q = append(*q, header.Hash())
	}
}

// SetPeering tells the chain what [query.Signals].InTouch and Doubt describe. Until the first call the node is not
// in touch. Both count only in the work era.
func (c *Chain) SetPeering(inTouch bool, doubt readiness.Reason) {
	if c.config.PeeringRenewed {
		c.publisher.Awake()
	}
	if was := c.publisher.Signals(); was.InTouch != inTouch || was.Doubt != doubt {
		c.publisher.Signal(func(s *query.Signals) { s.InTouch, s.Doubt = inTouch, doubt })
	}
}

// SetRivalRule tells the chain what [query.Signals].RivalRule describes.
func (c *Chain) SetRivalRule(rule handoff.Rule) {
	if c.publisher.Signals().RivalRule != rule {
		c.publisher.Signal(func(s *query.Signals) { s.RivalRule = rule })
	}
}

// SetSaidHandedOff tells the chain what [query.Signals].SaidHandedOff describes.
func (c *Chain) SetSaidHandedOff(said bool) {
	if c.publisher.Signals().SaidHandedOff != said {
		c.publisher.Signal(func(s *query.Signals) { s.SaidHandedOff = said })
	}
}

// Wanted is what the chain needs from peers, beyond heavier work.
type Wanted struct {
	// Accounts says that the chain has none, and needs [Chain.InstallGenesis] or a snapshot before all else.
	Accounts bool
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
	now := c.Now()
	defer now.Close()
	wanted := Wanted{Accounts: now.LacksAccounts}
	for _, hash := range c.wanted.Keys() {
		if until, found := c.wanted.Peek(hash); found && c.config.Clock.Mono().Before(until) {
			wanted.Blocks = append(wanted.Blocks, hash)
		}
	}
	if needed := *c.needed.Load(); !needed.IsZero() && now.Final == nil && now.Record(needed) == nil &&
		!c.refused.Contains(needed) && !slices.Contains(wanted.Blocks, needed) {
		wanted.Blocks = append(wanted.Blocks, needed)
	}
	if pinned := now.Rule.Pinned; !pinned.IsZero() && !now.PastWork() && !c.refused.Contains(pinned) {
		wanted.Blocks = append(wanted.Blocks, pinned)
	}
	// A chain that leaves out the deposit block can have more work than any that peers offer.
	if now.LacksDepositBlock() && now.Target == nil && now.Head.Header.Height > 0 {
		wanted.Blocks = append(wanted.Blocks, now.Deposit.Hash)
	}
	if now.Target != nil {
		wanted.Finalized = &now.Target.Header
	}
	if now.Backfilling() {
		wanted.Backfill = ledger.Ref{Height: now.Meta.From - 1, Hash: now.HashAt(now.Meta.From - 1)}
		wanted.BackfillTo = now.Meta.BackfillTo
	}
	return wanted
}

func (c *Chain) want(hash wire.Hash) {
	now := c.config.Clock.Mono()
	until, _ := c.wanted.Peek(hash)
	c.wanted.Add(hash, now.Add(wantedFor))
	if !now.Before(until) {
		c.publisher.Signal(func(*query.Signals) {}) // It wakes those who fetch.
	}
}
