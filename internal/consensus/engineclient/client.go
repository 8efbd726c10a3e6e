package engineclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// refreshEvery is how often an idle engine client calls, and so how soon it notices a restarted engine.
	refreshEvery = time.Second
	// callTimeout frees the engine client from an engine that hangs. The engine joins the repeated call
	// to the first, so no work is lost.
	callTimeout = 20 * time.Second
	// verdictsKept need only outlast the forks that are still growing.
	verdictsKept = 4096
)

// Outcome is what became of a block.
type Outcome uint8

const (
	// Valid means that the engine has executed the block and its ancestors.
	Valid Outcome = iota + 1
	// Invalid means that the block or an ancestor breaks a rule.
	Invalid
	// Pending means that the engine lacks an ancestor which the store cannot supply, such as the
	// terminal block. The block is offered again for about a slot, so a verdict may yet follow.
	Pending
)

// Result is the outcome of one block.
type Result struct {
	Block    wire.Hash
	Height   uint64
	Outcome  Outcome
	Reason   string         // Goes with Invalid.
	Terminal *ledger.Header // Goes with Valid, for a transition block: the work block that it extends.
}

// Choice is where the consensus layer stands. Finality is read from the store.
type Choice struct {
	Head wire.Hash // A beacon block.
	// FinalizedHeight is a beacon height whose finalization is synced to disk.
	FinalizedHeight uint64
	LeaseUntilMs    uint64
	EmptySlot       uint64 // See [engineapi.ForkChoice].
	ClockBehind     bool   // Likewise.
	Halt            string
	// Certified is a beacon block. See [engineapi.ForkChoice].
	Certified wire.Hash
}

// Config is what an engine client works with.
type Config struct {
	Engine engineapi.Engine
	Store  *store.Store
	Logger *slog.Logger
	// OnResults receives outcomes, parents first. It may block, and may call any method but Configure.
	OnResults func(ctx context.Context, results []Result)
	// Report describes the consensus layer, for the engine to show operators.
	Report func() engineapi.Report
}

// A Client keeps one engine in step with the store. Its methods are safe for concurrent use.
type Client struct {
	config Config
	log    *slog.Logger

	wakeExecutor chan struct{}
	wakeChooser  chan struct{}
	// verdicts holds, by beacon block, what the engine has said since it last lost track.
	verdicts *lru.Cache[wire.Hash, Result]

	// choosing puts fork choices in order, so that an old lease never replaces a new one.
	// It guards sent, and is taken before mu. It is full during a call to the engine, and is
	// not a mutex because a wait for one stops the clock of a simulation.
	choosing chan struct{}
	sent     sentChoice

	// delivering is held while verdicts are handed over, so that none given under old settings
	// arrives after Configure has returned. It is taken before mu.
	delivering sync.Mutex

	mu       sync.Mutex // Guards the fields below.
	settings engineapi.Configuration
	choice   Choice
	targets  map[wire.Hash]*target
	upcoming upcoming
	engine   engineState
}

// engineState is what is known of the engine.
type engineState struct {
	head      wire.Hash
	finalized uint64 // A ledger height.
	// executed is the highest beacon height that it has found valid.
	executed uint64
	// assumed is a beacon height, under the finalized one, that it is taken to hold until it says
	// otherwise, which spares an ordinary restart any replay.
	assumed uint64

	agreed     bool      // Its settings have been compared with ours, and are the same.
	mismatch   error     // How they differ.
	mismatchAt time.Time // Since when.
	failure    error     // Why the last call failed.
}

// New returns an engine client that expects the engine to have these settings.
func New(config Config, settings engineapi.Configuration) *Client {
	f := &Client{
		config:       config,
		log:          config.Logger,
		wakeExecutor: make(chan struct{}, 1),
		wakeChooser:  make(chan struct{}, 1),
		choosing:     make(chan struct{}, 1),
		settings:     settings,
		targets:      map[wire.Hash]*target{},
		engine:       engineState{assumed: max(config.Store.FinalizedHeight(), 1) - 1},
	}
	f.verdicts, _ = lru.New[wire.Hash, Result](verdictsKept) // It fails only for a size below 1.
	return f
}

// Run feeds the engine until ctx ends.
func (f *Client) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { f.runExecutor(ctx) })
	tasks.Go(func() { f.runChooser(ctx) })
	tasks.Go(func() { f.runExchange(ctx) })
	tasks.Wait()
}

// Configure takes new handoff settings. Verdicts given under the old ones are forgotten.
func (f *Client) Configure(settings engineapi.Configuration) {
	f.delivering.Lock()
	defer f.delivering.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.settings, f.engine.agreed = settings, false
	f.verdicts.Purge()
	wake(f.wakeChooser) // It compares settings with the engine first.
}

// Trouble says what keeps the engine from following, or is nil.
func (f *Client) Trouble() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.engine.disagrees() {
		return f.engine.mismatch
	}
	return f.engine.failure
}

// TerminalBlocks lists the work blocks that the engine takes to be terminal.
func (f *Client) TerminalBlocks(ctx context.Context) ([]ledger.Header, error) {
	if !ruleOf(f.configuration()).Armed() {
		return nil, nil
	}
	return f.config.Engine.TerminalBlocks(ctx)
}

// Build has the engine make a payload, and checks that it is the one asked for.
func (f *Client) Build(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	if err := f.agree(ctx); err != nil {
		return nil, err
	}
	payload, err := f.config.Engine.GetPayload(ctx, request)
	if err != nil {
		return nil, err
	}
	if h := &payload.Header; h.Parent != request.Parent || h.TimeMs != request.TimeMs || payload.CheckBody() != nil {
		return nil, fmt.Errorf("the engine built payload %s, which is not the one asked for", h.Ref())
	}
	return payload, nil
}

func (f *Client) configuration() engineapi.Configuration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.settings
}

func ruleOf(settings engineapi.Configuration) handoff.Rule {
	return handoff.Rule{Threshold: settings.Threshold, Pinned: settings.TerminalHash}
}

func wake(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}

// sleep waits for a wake-up or a pause to pass, and reports whether ctx is still alive.
func sleep(ctx context.Context, wakeUp <-chan struct{}, pause time.Duration) bool {
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-wakeUp:
	case <-timer.C:
	}
	return ctx.Err() == nil
}
