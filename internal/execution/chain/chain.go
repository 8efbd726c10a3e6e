package chain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/sparecopy"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Format is the [disk.Config] format of the store that a Chain expects. A change to it should come with a
// migration in [StoreConfig], or every archive must fetch its history again.
const Format = "engine/12"

const (
	refusedMax     = 4096
	upkeepInterval = 250 * time.Millisecond
)

// ErrClosed refuses a change after [Chain.Close].
var ErrClosed = errors.New("the chain is closed")

// Config is what a Chain is made from. Only DB and Network are required.
type Config struct {
	// DB stays the caller's to close, after the Chain.
	DB      *disk.DB
	Network *network.File
	Clock   clock.Clock
	Logger  *slog.Logger
	// GenesisFile holds the state that the genesis names. It stays the caller's to close.
	GenesisFile *state.File
	// Spare is given every block that is stored. It stays the caller's to close, after the Chain.
	Spare *sparecopy.Store

	// Retention is how much finalized history to keep, in chain time. Zero keeps it all, and
	// anything else is raised to [RetentionMin].
	Retention time.Duration
	// RetentionBytes, unless it or Retention is zero, cuts history shorter while it and its spare copies take more disk than
	// this, though never below [RetentionMin]. It also bounds the copies by themselves, even an archive's.
	RetentionBytes uint64
	// Guarded has the store remember how much it is to keep, so that later settings cannot delete history unasked.
	// With a Retention of zero that makes it an archive's: see [ErrGuarded].
	Guarded bool
	// GiveUpHistoryBelow lifts that guard while the tip is below this height. So it lapses as the chain moves on.
	GiveUpHistoryBelow uint64
	// Excused, if set, reports whether the operator has let the node pass an invalid block; see [Chain.Excuses].
	Excused func(ledger.Ref) bool
	// SnapshotEveryBlocks spaces the snapshots that peers can fetch. Zero means the default.
	SnapshotEveryBlocks uint64
	// StateLogBytes is how much may change before the accounts are flushed. Zero means 12 MiB, times Scale.
	StateLogBytes int
	// RunSizes are for tests.
	RunSizes runs.Sizes
	// Scale is how many times the smallest machine this one is. The state's caches follow it.
	Scale int
	// UnderPressure reports whether the node is short of processor time. It may be nil.
	UnderPressure func() bool
	// PeeringRenewed promises a call of [Chain.SetPeering] every second or so. A longer silence then
	// shows that the process was paused.
	PeeringRenewed bool
	// Watermark stays the caller's to close, after the Chain.
	Watermark *query.Watermark

	// Verified reports, for each transfer, whether the pool has checked its id with that very signature. It is called
	// from many goroutines.
	Verified func(ids []wire.Hash, transfers []ledger.Transfer) []bool
	// MayFund is that of every [builder.Request].
	MayFund func(ledger.Address) bool
	// BeforeDrop is given blocks while the chain still has them, so that their transfers are on disk elsewhere
	// before the commit that drops them. It is also given those that the same commit adds. An error stops the engine.
	BeforeDrop func(dropped []blocktree.Contents, added ...blocktree.Contents) error
	// OnHeadChange hears of each commit, in order, and holds up the next. It may read the Chain but not
	// change it. Open calls none of these functions, so they may refer to a pool that is made afterwards.
	OnHeadChange func(HeadChange)
	// OrphansMax is the size of the pool, and so about how many transfers [Chain.Install] gives OnHeadChange. Zero means all.
	OrphansMax int
}

// HeadChange is one change to the chain on disk.
type HeadChange struct {
	// Dropped blocks, highest first, have left the chain. Their transfers belong in the pool again,
	// unless [query.Reader.Includes] them.
	Dropped []blocktree.Contents
	// Added blocks, lowest first, have joined it.
	Added []blocktree.Contents
	// Snapshot is the new head, if the chain has jumped to it without adding the blocks between.
	Snapshot *ledger.Header
}

// Chain is the writer of one engine's ledger. Those who only read should be given its Reader alone.
type Chain struct {
	*query.Reader
	// Snapshots are the states that peers can fetch.
	Snapshots *snapshot.Shelf

	config    Config
	chainID   wire.Hash
	log       *slog.Logger
	archive   *archive.Archive
	state     *state.Store
	publisher *query.Publisher
	refused   *lru.Cache[wire.Hash, *blocktree.Refusal]
	wanted    *lru.Cache[wire.Hash, time.Time]
	offers    offers
	closed    atomic.Bool
	stopping  func() error // It gives nil until the context of [Open] has ended, and then ErrClosed.
	guarded   atomic.Bool  // As the store has it.

	excusedHeight atomic.Uint64 // Zero until the excused block has been refused.
	// needed is the parent of the certified payload. It is kept apart from wanted, which a proposer can fill with made-up hashes.
	needed atomic.Pointer[wire.Hash]
	// named are the last blocks that transition blocks were said to extend; see [Chain.checkDetour].
	named *lru.Cache[wire.Hash, struct{}]
	// missed has when each of those was first named, if it had yet to arrive. A detour's wait uses that up.
	missed *lru.Cache[wire.Hash, time.Time]
	// parentless are the last payloads that lacked only a parent, each with the plan that it passed; see [Chain.StillParentless].
	parentless *lru.Cache[wire.Hash, *blocktree.Plan]

	// lackedBody is the last payload that was offered blinded, and whose body is not here; see [Chain.WantBody].
	lackedBody atomic.Pointer[ledger.Header]

	// nodes is a copy of those in forks, and replacing is held, for reading, by whoever uses it; see [Chain.beside].
	nodes     atomic.Pointer[branch.Nodes]
	replacing sync.RWMutex
	// terminalImport has terminal blocks executed one at a time, though that may be beside the turn. So the first has
	// the processor to itself, and a miner's many rivals cannot take it all.
	terminalImport sync.Mutex

	// turn is held through each change, and guards the rest. Readers see these fields through [Chain.publish].
	turn        sync.Mutex
	tree        blocktree.Tree
	forks       *branch.Forks
	builder     *builder.Builder
	future      []*Checked
	terminals   []*archive.Record
	recent      []*archive.Record
	detours     detours
	past        past
	quiet       *quietMove // Nil unless readers are being left on the old head.
	headAllowed bool       // The head has been checked against the current settings.
	syncedHead  wire.Hash
	// These decide whether a certified payload overrules the installed network file.
	keptPlans []network.Plan
	// eras is held while the count of eras changes, which takes no turn.
	eras      sync.Mutex
	certified handoff.Certified
	// jumps is read at each fork choice, and jumpedAt is when the first came after the last jump. Monotonic.
	jumps    clock.Watch
	jumpedAt time.Time
}

// StoreConfig is how an engine opens its store. The benchmarks use it too, so that they
// measure what a node runs. The caller adds the file system and the logger.
func StoreConfig(dir string) disk.Config {
	return disk.Config{
		Dir: dir, Format: compat.RowsEngineFormat, Extended: Format, MemtableBytes: 16 << 20, Replaceable: archive.BodiesTable,
		Ascending: archive.AscendingTables(), Migrations: compat.EngineMigrations(),
	}
}

// Open loads the chain, or builds genesis in a new store. Call [Chain.Run] next.
// Once ctx has ended, every check of a beacon genesis gives up, then or later.
func Open(ctx context.Context, config Config) (*Chain, error) {
	store, err := state.OpenWithin(config.DB, state.Budget{Scale: config.Scale, LogBytes: config.StateLogBytes})
	if err != nil {
		return nil, err
	}
	c := assemble(config.withDefaults(), store)
	c.stopping = func() error {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("%w: %w", ErrClosed, err)
		}
		return nil
	}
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
	c.publisher.Signal(func(s *query.Signals) { s.HaltedUnder = c.archive.HaltedUnder() })
	if err := c.checkStartingSettings(); err != nil {
		return nil, err
	}
	if err := c.openGuard(); err != nil {
		return nil, err
	}
	if config.GenesisFile != nil {
		c.Snapshots.OfferGenesisFile(c.genesisBlock(c.Genesis().State.Root).Header, config.GenesisFile)
	}
	c.offerGenesis()
	// After a crash of the process, what was read above may still be only in the kernel's cache.
	c.archive.Sync()
	return c, nil
}

func assemble(config Config, store *state.Store) *Chain {
	// A node that cannot vote under the rules of its beacon genesis may have been upgraded too soon.
	mayGoBack := config.Network.Beacon() != nil && config.Network.Beacon().Version().Retired()
	c := &Chain{
		Snapshots: snapshot.NewShelf(config.SnapshotEveryBlocks, config.Clock),
		config:    config, chainID: config.Network.ChainID(), log: config.Logger,
		archive: archive.Open(config.DB, archive.Options{KeepsFormat: mayGoBack, Sizes: config.RunSizes}), state: store,
	}
	genesis := &config.Network.Genesis
	c.publisher = query.NewPublisher(query.Config{
		DB: config.DB, Archive: c.archive, State: store, Genesis: genesis, Clock: config.Clock, Logger: c.log, Watermark: config.Watermark,
	})
	c.Reader = c.publisher.Reader
	c.tree = blocktree.Tree{Store: c.archive, Plan: blocktree.PlanOf(config.Network.Handoff)}
	c.forks = branch.NewForks(&c.tree, c.archive, config.DB, genesis)
	c.builder = builder.New(config.DB, config.Network)
	// Only a size below one is refused.
	c.refused, _ = lru.New[wire.Hash, *blocktree.Refusal](refusedMax)
	c.wanted, _ = lru.New[wire.Hash, time.Time](wantedMax)
	c.named, _ = lru.New[wire.Hash, struct{}](wantedMax)
	c.missed, _ = lru.New[wire.Hash, time.Time](wantedMax)
	c.parentless, _ = lru.New[wire.Hash, *blocktree.Plan](wantedMax)
	c.needed.Store(new(wire.Hash))
	return c
}

func (c Config) withDefaults() Config {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Retention != 0 {
		c.Retention = max(c.Retention, RetentionMin)
	} else if c.RetentionBytes == 0 {
		c.RetentionBytes = archiveSpareBytes
	}
	if c.Verified == nil {
		c.Verified = func(ids []wire.Hash, _ []ledger.Transfer) []bool { return make([]bool, len(ids)) }
	}
	if c.BeforeDrop == nil {
		c.BeforeDrop = func([]blocktree.Contents, ...blocktree.Contents) error { return nil }
	}
	if c.OnHeadChange == nil {
		c.OnHeadChange = func(HeadChange) {}
	}
	return c
}

// load sets the fields that follow from the disk, and publishes them.
func (c *Chain) load(meta archive.Meta) error {
	tip, head := c.archive.Record(meta.Tip), c.archive.Record(meta.Head)
	final := c.archive.Record(meta.Finalized)
	if tip == nil || head == nil || (final == nil) != meta.Finalized.IsZero() {
		return errors.New("the tip, head or finalized block is missing")
	}
	view := c.state.Committed()
	c.tree.LacksAccounts = c.Genesis().NamesState() && tip.Header.Height == 0 && view.Root().IsZero()
	c.tree.Meta, c.tree.Tip, c.tree.Head, c.tree.Final = meta, tip, head, final
	c.forks.Nodes, c.terminals, c.recent = branch.Nodes{c.forks.Canonical(tip, view)}, nil, nil
	// If a body is lacking, the state is checked once that has come. No child is built or judged before.
	if err := c.forks.Check(c.forks.Tip().Last); err != nil && !errors.Is(err, blocktree.ErrNoHistory) && !c.tree.LacksAccounts {
		return err
	}
	c.recallFinal()
	c.builder.Trim(nil, 0)
	c.shareNodes()
	for height := tip.Header.Height - min(tip.Header.Height, recentMax/2); height <= tip.Header.Height; height++ {
		if record := c.archive.RecordAt(height); record != nil {
			c.recent = append(c.recent, record)
		}
	}
	c.publish()
	c.countEras(c.tree.Launch())
	return nil
}

// Run brings the head in line with the handoff settings, which for a late upgrader means dropping
// its shadow blocks. It then imports held blocks and tends history and snapshots, until ctx ends.
func (c *Chain) Run(ctx context.Context) error {
	var restocking sync.WaitGroup
	defer restocking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	restocking.Go(func() { c.restock(ctx) })
	restocking.Go(func() { c.FollowTerms(ctx) })
	restocking.Go(func() { c.config.Spare.Run(ctx, original{c}) })
	err := c.inTurn(c.upkeep)
	for err == nil && await.Sleep(ctx, upkeepInterval) {
		err = c.inTurn(c.upkeep)
	}
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return err
}

func (c *Chain) upkeep() error {
	c.importDue()
	c.syncMinedHead()
	c.Snapshots.SpareDisk(&c.tree, c.config.DB, c.state)
	c.guard(false)
	c.prune()
	if c.recallFinal() {
		c.publish()
	}
	if c.archive.Tend() {
		c.publish()
	}
	return c.checkGenesisOnce()
}

// syncMinedHead keeps a blackout from taking a block from every node at once. A network file may name it, as the
// deposit block or as the last, and nobody can mine it again. Once there is finality, that does the syncing.
func (c *Chain) syncMinedHead() {
	if head := c.tree.Head.Hash; c.tree.Final == nil && head != c.syncedHead {
		c.Sync()
		c.syncedHead = head
	}
}

// Close interrupts a long reorg and waits for the current change. Queries work until the store is closed.
func (c *Chain) Close() {
	c.closed.Store(true)
	c.replacing.Lock()
	defer c.replacing.Unlock()
	c.turn.Lock()
	defer c.turn.Unlock()
	c.Snapshots.Clear()
	c.archive.Close()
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
	err := change()
	c.noteReturn()
	c.shareNodes()
	return err
}

// publish shows readers the chain as it is now, and wakes those who wait for a change.
func (c *Chain) publish() {
	if c.quiet != nil {
		c.quiet.unpublished = true
		return
	}
	next := query.Ledger{
		Tree: c.tree, TipAccounts: c.forks.Tip().Last.Accounts,
		Recent: c.recent, Terminals: c.terminals, HeadAllowed: c.headAllowed,
	}
	if final := c.forks.Get(c.tree.Meta.Finalized); final != nil {
		next.FinalAccounts, next.FinalTrail = final.Accounts, final.Trail()
	} else if c.past.final == c.tree.Meta.Finalized {
		next.FinalPast = c.past.states
	}
	c.publisher.Publish(next)
}

// commitMeta commits a batch that does not move the tip, with the tree's Meta, and publishes the result.
func (c *Chain) commitMeta(batch *archive.Batch) {
	batch.SetMeta(&c.tree.Meta)
	batch.Commit()
	c.publish()
}

// trim enforces the bounds on what is kept in memory.
func (c *Chain) trim() {
	final := c.forks.Get(c.tree.Meta.Finalized)
	c.forks.Trim()
	c.keepPast(final)
	c.recallFinal()
	c.builder.Trim(c.forks.Nodes, c.tree.Tip.Header.Height)
}

// Audit recomputes the newest state here from all of its accounts. The chain moves on meanwhile.
func (c *Chain) Audit(ctx context.Context) (state.Audit, error) {
	return c.state.Committed().Audit(ctx)
}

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
