package engineclient

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// callTimeout frees the engine client from an engine that hangs. The engine joins the repeated call
	// to the first, so no work is lost.
	callTimeout = 20 * time.Second
	// eventsMax is a few bursts of the core's requests. The planner waits for nothing but the store, so they drain.
	eventsMax = 256
)

// Config is what an engine client works with.
type Config struct {
	Engine engineapi.Engine
	Store  *store.Store
	Logger *slog.Logger
	// OnResults receives verdicts, parents first. It may block, and may call any method but Configure.
	OnResults func(ctx context.Context, results []planner.Result)
	// OnSealed receives each block whose payload was Valid and Unsealed, once the engine has sealed it.
	OnSealed func(ctx context.Context, block wire.Hash)
	// Refetch is given each stored block whose blinded payload the engine has lost. It must not block.
	Refetch func(block wire.Hash)
	// Report describes the consensus layer, for the engine to show operators.
	Report func() engineapi.Report
	// OnStall, unless nil, receives each change of [engineapi.Configuration.StallMs] and its Pressed.
	OnStall func(ctx context.Context, stallMs uint64, pressed bool)
}

// A Client keeps one engine in step with the store. Choose and Anticipate are for one goroutine, the
// driver's. The other methods are safe for concurrent use.
type Client struct {
	config              Config
	planner             *planner.Planner // Only Run uses it.
	events              chan planner.Event
	configured, stopped chan struct{}
	settings            atomic.Pointer[engineapi.Configuration]
	agreed, lags        atomic.Bool
	peerAddress         atomic.Value
	stallMs             atomic.Uint64
	pressed             atomic.Bool
	trouble             atomic.Pointer[error]
	engineRun           atomic.Pointer[string]
	// The driver repeats these after every vote, and a repeat is not worth waking the planner for.
	choice   planner.Choice
	upcoming *beacon.Block
}

// New returns an engine client that expects the engine to have these settings.
func New(config Config, settings engineapi.Configuration) *Client {
	c := &Client{
		config: config, planner: planner.New(config.Store, settings), events: make(chan planner.Event, eventsMax),
		configured: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	c.settings.Store(&settings)
	c.trouble.Store(new(error))
	c.engineRun.Store(new(string))
	return c
}

// Run gives the planner its events and carries out its actions, each on a goroutine of its own, until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var acting sync.WaitGroup
	defer acting.Wait()
	defer close(c.stopped)
	began, timer := time.Now(), time.NewTimer(0)
	defer timer.Stop()
	for {
		var events []planner.Event
		select {
		case <-ctx.Done():
			return
		case event := <-c.events:
			events = append(events, event)
		case <-timer.C:
		}
		for range len(c.events) {
			events = append(events, <-c.events)
		}
		nowMs := uint64(time.Since(began).Milliseconds())
		actions, wakeMs := c.planner.Step(nowMs, events...)
		timer.Reset(time.Duration(wakeMs-nowMs) * time.Millisecond)
		c.agreed.Store(c.planner.Agreed())
		c.lags.Store(c.planner.Lags())
		c.engineRun.Store(new(c.planner.EngineRun()))
		c.noteTrouble(ctx, c.planner.Trouble())
		for _, action := range actions {
			acting.Go(func() { c.post(c.act(ctx, action)) })
		}
	}
}

func (c *Client) post(event planner.Event) {
	if event != nil {
		select {
		case c.events <- event:
		case <-c.stopped:
		}
	}
}

// act carries out an action, and returns the event that ends it, if there is one.
func (c *Client) act(running context.Context, action planner.Action) planner.Event {
	ctx, cancel := context.WithTimeout(running, callTimeout)
	defer cancel()
	switch engine := c.config.Engine; a := action.(type) {
	case planner.Compare:
		theirs, err := engine.ExchangeConfiguration(ctx, a.Ours, c.config.Report())
		c.peerAddress.Store(theirs.PeerAddress)
		stallMs, pressed := c.stallMs.Swap(theirs.StallMs), c.pressed.Swap(theirs.Pressed)
		if stallMs == 0 && theirs.StallMs > 0 || !pressed && theirs.Pressed {
			c.config.Logger.Info("messages are held up", "by_stalled_links_ms", theirs.StallMs, "by_full_processors", theirs.Pressed)
		}
		if (stallMs != theirs.StallMs || pressed != theirs.Pressed) && c.config.OnStall != nil {
			c.config.OnStall(running, theirs.StallMs, theirs.Pressed)
		}
		return planner.Compared{Theirs: theirs, Err: err}
	case planner.AskWorkBlock:
		header, err := engine.WorkBlock(ctx, a.Hash)
		return planner.WorkBlock{Header: header, Err: err}
	case planner.Offer:
		statuses, err := c.offer(ctx, a)
		return planner.Judged{Statuses: statuses, Err: err}
	case planner.Deliver:
		c.config.OnResults(running, a.Results)
		return planner.Delivered{}
	case planner.Seal:
		if engine.SealPayload(ctx, a.Payload) == nil {
			c.config.OnSealed(running, a.Block)
		}
		return nil
	case planner.Refetch:
		for _, block := range a.Blocks {
			c.config.Refetch(block)
		}
		return nil
	case planner.Choose:
		status, err := engine.ForkChoiceUpdated(ctx, a.ForkChoice)
		return planner.Chosen{Status: status, Err: err}
	case planner.AddEras:
		for _, proof := range a.Proofs {
			if err := engine.AddEra(ctx, uint64(proof.Closing.Era()), wire.MustMarshal(proof)); err != nil {
				return planner.ErasAdded{Err: err}
			}
		}
		return planner.ErasAdded{}
	case planner.Configured:
		c.configured <- struct{}{}
		return nil
	}
	panic(fmt.Sprintf("the planner asked for %T, which the engine client does not know", action))
}

func (c *Client) offer(ctx context.Context, offer planner.Offer) ([]engineapi.PayloadStatus, error) {
	var payloads []*ledger.Block
	if offer.Unstored != nil {
		payloads = append(payloads, offer.Unstored.Payload())
	}
	for _, hash := range offer.Stored {
		block := c.config.Store.Block(hash)
		if block == nil { // Finality has just orphaned it.
			break
		}
		payloads = append(payloads, block.Payload())
	}
	if len(payloads) == 0 {
		return nil, nil
	}
	send := c.config.Engine.NewPayloads
	if offer.Final {
		send = c.config.Engine.FinalPayloads
	}
	statuses, err := send(ctx, payloads)
	if err == nil && len(statuses) != len(payloads) {
		return nil, fmt.Errorf("%d verdicts for %d payloads", len(statuses), len(payloads))
	}
	return statuses, err
}

func (c *Client) noteTrouble(ctx context.Context, trouble error) {
	switch was := *c.trouble.Swap(&trouble); {
	case ctx.Err() != nil:
	case trouble != nil && (was == nil || was.Error() != trouble.Error()):
		c.config.Logger.Error("cannot work with the engine", "why", trouble)
	case trouble == nil && was != nil:
		c.config.Logger.Info("working with the engine again")
	}
}

// Trouble says what keeps the engine from following, or is nil.
func (c *Client) Trouble() error { return *c.trouble.Load() }

// CannotExecute reports whether the engine is in [Client.Trouble], or answers but [planner.Planner.Lags].
func (c *Client) CannotExecute() bool { return c.Trouble() != nil || c.lags.Load() }

// PeerAddress is the engine's last [engineapi.Configuration.PeerAddress]. It is empty while the engine is down.
func (c *Client) PeerAddress() string {
	address, _ := c.peerAddress.Load().(string)
	return address
}

// EngineRun is [planner.Planner.EngineRun].
func (c *Client) EngineRun() string { return *c.engineRun.Load() }

// Execute is [planner.Execute].
func (c *Client) Execute(block wire.Hash) { c.post(planner.Execute{Block: block}) }

// Anticipate is [planner.Anticipate].
func (c *Client) Anticipate(block *beacon.Block) {
	if block != c.upcoming {
		c.upcoming = block
		c.post(planner.Anticipate{Block: block})
	}
}

// Choose replaces the fork choice that the engine is to be brought to.
func (c *Client) Choose(choice planner.Choice) {
	if choice != c.choice {
		c.choice = choice
		c.post(choice)
	}
}

// Configure takes new handoff settings, one call at a time. No verdict given under the old ones arrives after it.
func (c *Client) Configure(settings engineapi.Configuration) {
	c.settings.Store(&settings)
	c.post(planner.Configure{Settings: settings})
	select {
	case <-c.configured:
	case <-c.stopped:
	}
}

// TerminalBlocks lists the work blocks that the engine takes to be terminal.
func (c *Client) TerminalBlocks(ctx context.Context) ([]ledger.Header, error) {
	if !c.settings.Load().Rule().Armed() {
		return nil, nil
	}
	return c.config.Engine.TerminalBlocks(ctx)
}

// Build has the engine make a payload, and checks that it is the one asked for.
func (c *Client) Build(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	if ours := *c.settings.Load(); !c.agreed.Load() {
		theirs, err := c.config.Engine.ExchangeConfiguration(ctx, ours, c.config.Report())
		if err = cmp.Or(err, engineapi.Compare(ours, theirs)); err != nil {
			return nil, err
		}
	}
	payload, err := c.config.Engine.GetPayload(ctx, request)
	if err != nil {
		return nil, err
	}
	if h := &payload.Header; h.Parent != request.Parent || h.TimeMs != request.TimeMs || !payload.IsBlinded() && payload.CheckBody() != nil {
		return nil, fmt.Errorf("the engine built payload %s, which is not the one asked for", h.Ref())
	}
	return payload, nil
}
