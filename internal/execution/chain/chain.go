package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Format is the [disk.Config] format of the store that a Chain expects.
const Format = "engine/6"

const (
	refusedMax     = 4096
	upkeepInterval = 250 * time.Millisecond
)

// Config is what a Chain is made from. Only DB and Network are required.
type Config struct {
	// DB stays the caller's to close, after the Chain.
	DB      *disk.DB
	Network *network.File
	Clock   clock.Clock
	Logger  *slog.Logger

	// Retention is how much finalized history to keep, in chain time. Zero keeps it all, and
	// anything else is raised to [RetentionMin].
	Retention time.Duration
	// SnapshotEveryBlocks spaces the snapshots that peers can fetch. Zero means the default.
	SnapshotEveryBlocks uint64
	// StateLogBytes is how much may change before the accounts are flushed. Zero means 12 MiB.
	StateLogBytes int
	// PeeringRenewed promises a call of [Chain.SetPeering] every second or so. A longer silence then
	// shows that the process was paused.
	PeeringRenewed bool

	// Verified reports whether the pool has checked this id with this very signature. It is called
	// from many goroutines.
	Verified func(id wire.Hash, signature *ledger.Signature) bool
	// OnHeadChange hears of each commit, in order, and holds up the next. It may read the Chain but not
	// change it. Open calls neither function, so they may refer to a pool that is made afterwards.
	OnHeadChange func(HeadChange)
}

// HeadChange is one change to the chain on disk.
type HeadChange struct {
	// Dropped blocks, highest first, have left the chain. Their transfers belong in the pool again,
	// unless [Chain.Includes] them.
	Dropped []Contents
	// Added blocks, lowest first, have joined it.
	Added []Contents
}

// Contents is a block with the ids of its transfers.
type Contents struct {
	Block *ledger.Block
	IDs   []wire.Hash
}

// Chain is the ledger of one engine.
type Chain struct {
	config  Config
	genesis *network.Genesis
	chainID wire.Hash
	log     *slog.Logger
	archive *archive.Archive
	state   *state.Store

	settings       atomic.Pointer[settings] // Changed under turn.
	refused        *lru.Cache[wire.Hash, *Refusal]
	wanted         *lru.Cache[wire.Hash, time.Time]
	outcomeTrees   *lru.Cache[wire.Hash, outcomeTree]
	gapTrees       *lru.Cache[wire.Hash, func() gapTree]
	snapshotLeases *lru.Cache[string, snapshotLease] // By reader.
	caughtUp       atomic.Bool                       // The node has been at the head since it started.
	closed         atomic.Bool
	retained       retainedSnapshots
	jumps          jumps
	pauses         pauses
	haltedUnder    atomic.Pointer[wire.Hash] // The digest of the last settings under which the node halted.

	// turn is held through each change, and guards the fields of this group.
	turn   sync.Mutex
	nodes  nodes
	built  []*node
	future []*Checked
	// pursued is the last payload that was executed with the tip away from the head.
	pursued   ledger.Ref
	pursuedAt time.Time // Monotonic.

	// mu guards the rest, and is held across each commit so that the disk always agrees with them.
	mu sync.RWMutex
	// These change only under turn as well, whose holder may therefore read them without mu.
	meta        archive.Meta
	tip         *node
	head        *archive.Record
	final       *archive.Record // Nil until the handoff settles.
	finalView   *state.View     // Nil unless the finalized block is still among the nodes.
	target      *Finality       // Finality that could not be connected.
	terminals   []*archive.Record
	recent      []*archive.Record
	headAllowed bool // The head has been checked against the current settings.
	// These change under mu alone.
	signals signals
	rivals  quota // Terminal blocks.
	late    quota // Other work blocks, from when the head was past mining.
	eras    uint64
	changed chan struct{}
}

// Open loads the chain, or builds genesis in a new store. Call [Chain.Run] next.
func Open(ctx context.Context, config Config) (*Chain, error) {
	store, err := state.OpenWithLog(config.DB, cmp.Or(config.StateLogBytes, state.DefaultLogBytes))
	if err != nil {
		return nil, err
	}
	config = config.withDefaults()
	c := &Chain{
		config: config, genesis: &config.Network.Genesis, chainID: config.Network.ChainID(), log: config.Logger,
		archive: archive.New(config.DB), state: store, changed: make(chan struct{}),
	}
	c.settings.Store(settingsOf(config.Network.Handoff))
	c.haltedUnder.Store(c.archive.HaltedUnder())
	// Only a size below one is refused.
	c.refused, _ = lru.New[wire.Hash, *Refusal](refusedMax)
	c.outcomeTrees, _ = lru.New[wire.Hash, outcomeTree](smallTreesMax)
	c.gapTrees, _ = lru.New[wire.Hash, func() gapTree](treesMax)
	c.snapshotLeases, _ = lru.New[string, snapshotLease](readersMax)
	c.wanted, _ = lru.New[wire.Hash, time.Time](wantedMax)

	meta, found := c.archive.Meta()
	if !found {
		if meta, err = c.writeGenesis(ctx); err != nil {
			return nil, fmt.Errorf("build the genesis state: %w", err)
		}
	}
	if meta.ChainID != c.chainID {
		return nil, fmt.Errorf("the store holds chain %s and the network file is for %s; use the right file, or a new home",
			meta.ChainID.Short(), c.chainID.Short())
	}
	if err := c.load(meta); err != nil {
		return nil, config.DB.Corrupt(err)
	}
	if err := c.checkStartingSettings(); err != nil {
		return nil, err
	}
	c.CheckHistory(c.tip.Header.TimeMs)
	// After a crash of the process, what was read above may still be only in the kernel's cache.
	c.archive.Sync()
	return c, nil
}

func (c Config) withDefaults() Config {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Retention != 0 {
		c.Retention = max(c.Retention, RetentionMin)
	}
	if c.SnapshotEveryBlocks == 0 {
		c.SnapshotEveryBlocks = DefaultSnapshotEveryBlocks
	}
	if c.Verified == nil {
		c.Verified = func(wire.Hash, *ledger.Signature) bool { return false }
	}
	if c.OnHeadChange == nil {
		c.OnHeadChange = func(HeadChange) {}
	}
	return c
}

func (c *Chain) writeGenesis(ctx context.Context) (archive.Meta, error) {
	c.log.Info("the store is new; building the genesis state", "accounts", uint64(len(c.genesis.Accounts))+c.genesis.Filler.Count)
	accounts, err := c.state.BuildGenesis(ctx, c.genesis)
	if err != nil {
		return archive.Meta{}, err
	}
	// The chain id is its signal, so that no two networks share a block.
	block := &ledger.Block{Header: ledger.Header{
		Signal: c.chainID, TimeMs: c.genesis.TimeMs, StateRoot: accounts.Root(),
		Difficulty: c.genesis.Difficulty, TotalWork: c.genesis.Difficulty,
	}}
	block.CommitBody(nil)
	record := &archive.Record{Hash: block.Header.Hash(), Header: block.Header, Validated: true}
	meta := archive.Meta{ChainID: c.chainID, Tip: record.Hash, Head: record.Hash, FromMs: block.Header.TimeMs}
	batch := c.archive.NewBatch()
	batch.PutBlock(record, block)
	batch.AddCanonical(merkle.Accumulator{}, record.Hash)
	batch.SetMeta(&meta)
	finish(batch, accounts)
	// A clone of the store then starts without a log to replay.
	return meta, c.config.DB.Explain(c.config.DB.Flush())
}

// load sets the fields that follow from the disk.
func (c *Chain) load(meta archive.Meta) error {
	tip, head := c.archive.Record(meta.Tip), c.archive.Record(meta.Head)
	final := c.archive.Record(meta.Finalized)
	if tip == nil || head == nil || (final == nil) != meta.Finalized.IsZero() {
		return errors.New("the tip, head or finalized block is missing")
	}
	view := c.state.Committed()
	if view.Root() != tip.Header.StateRoot {
		return fmt.Errorf("the accounts have root %s, and block %s needs %s", view.Root(), tip.Ref(), tip.Header.StateRoot)
	}
	c.meta, c.head, c.final, c.finalView = meta, head, final, nil
	c.tip = c.canonicalNode(tip, view)
	c.nodes, c.built, c.terminals, c.recent = nodes{}, nil, nil, nil
	c.nodes.add(c.tip)
	for height := tip.Header.Height - min(tip.Header.Height, recentMax/2); height <= tip.Header.Height; height++ {
		if record := c.archive.RecordAt(height); record != nil {
			c.recent = append(c.recent, record)
		}
	}
	c.countEras()
	return nil
}

// Run brings the head in line with the handoff settings, which for a late upgrader means dropping
// its shadow blocks. It then imports held blocks and tends history, until ctx ends.
func (c *Chain) Run(ctx context.Context) error {
	ticker := time.NewTicker(upkeepInterval)
	defer ticker.Stop()
	for {
		if err := c.inTurn(c.upkeep); err != nil {
			if errors.Is(err, ErrClosed) {
				return nil
			}
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

func (c *Chain) upkeep() error {
	c.importDue()
	c.spareDisk()
	c.prune()
	c.archive.Catalogue(c.tip.Header.TimeMs)
	return c.checkGenesisOnce()
}

// Close interrupts a long move and waits for the current change. Readers must have stopped.
func (c *Chain) Close() {
	c.closed.Store(true)
	c.turn.Lock()
	defer c.turn.Unlock()
	c.retained.keep(func(*retainedSnapshot) bool { return false })
}

// inTurn runs a change, alone, on a head that the current settings allow.
func (c *Chain) inTurn(change func() error) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	if c.closed.Load() {
		return ErrClosed
	}
	if !c.headAllowed {
		if err := c.obeySettings(); err != nil {
			return err
		}
	}
	return change()
}

// publish changes what readers see, and wakes the waiters.
func (c *Chain) publish(update func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update()
	close(c.changed)
	c.changed = make(chan struct{})
}

// Changed returns a channel that is closed at the next change to the blocks, the [Status] or what
// is [Wanted]. Take it before reading, or a change can be missed. A lease that runs out closes nothing.
func (c *Chain) Changed() <-chan struct{} {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.changed
}

// ChainID is that of the network file.
func (c *Chain) ChainID() wire.Hash { return c.chainID }

// Genesis is that of the network file. Nobody may change it.
func (c *Chain) Genesis() *network.Genesis { return c.genesis }

// must stops the node if its accounts cannot be read or written.
func (c *Chain) must(err error) {
	if err != nil {
		c.config.DB.Fatal(err)
	}
}

// broken stops the node, because its own data contradicts itself.
func (c *Chain) broken(format string, args ...any) {
	c.config.DB.Fatal(c.config.DB.Corrupt(fmt.Errorf(format, args...)))
}
