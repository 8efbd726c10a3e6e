package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// openMax bounds the transfers without an outcome; further arrivals are dropped, and counted.
	openMax = 500_000
	// heldCallsMax keeps within a common limit on open files. Merchants beyond it poll.
	heldCallsMax = 10_000
	// ownCallsMax more are each load's own, so that the lab does not itself shut one load out for another's flood.
	ownCallsMax = 500
	// backlogCallsMax is enough that a few dead nodes do not hold up the rest.
	backlogCallsMax = 256
	lateAfter       = time.Second
	// spoolTransfers is how many ended transfers go to the spool together.
	spoolTransfers = 2048
	// A load that is sent in batches wakes once in groupEvery, and has one goroutine sign up to groupMax arrivals.
	groupEvery, groupMax = time.Millisecond, 64
)

// Config is what one host's merchants need.
type Config struct {
	Plan     *plan.Plan
	Accounts *plan.Accounts
	// Host must be one of the plan's client hosts.
	Host      int
	ChainID   wire.Hash
	GenesisMs uint64
	// SlotZeroMs is when the beacon chain begins.
	SlotZeroMs uint64
	Client     *observe.Client
	// Archive is told of each block that an answer names.
	Archive *observe.Archive
	// Spool takes the transfers that will get no more answers.
	Spool *record.Spool
	// Terminal and Finality close when the first terminal block, and the first finalized block, is seen.
	Terminal, Finality <-chan struct{}
	// TerminalAt says when this host saw the terminal block, if it has.
	TerminalAt func() (at time.Time, seen bool)
}

// Merchants are one host's share of the load.
type Merchants struct {
	Config
	upgraded, legacy        []int
	heldCalls, backlogCalls chan struct{}
	ownCalls                []chan struct{}
	// calls counts goroutines that may still write to the record.
	calls sync.WaitGroup
	// closing ends the waits of reads and repeats that are not yet due.
	closing    context.Context
	close      context.CancelFunc
	sent, open atomic.Int64
	parked     atomic.Int64
	lastWaitMs atomic.Int64
	// turn counts the payers drawn, where they pay in turn.
	turn atomic.Int64

	mu *crowdLock // Guards what follows, and each transfer's Answers.
	// transfers have ended, and are yet to be spooled.
	transfers []record.Transfer
	spooled   []record.Extent
	samples   map[string]*sample
	reads     []record.BalanceRead
	traffic   []record.Traffic
}

// New returns merchants who have sent nothing yet.
func New(config Config) *Merchants {
	m := &Merchants{
		Config: config, upgraded: config.Plan.Upgraded(), legacy: config.Plan.Legacy(),
		heldCalls: make(chan struct{}, heldCallsMax), backlogCalls: make(chan struct{}, backlogCallsMax),
		mu: newCrowdLock(), samples: map[string]*sample{}, traffic: make([]record.Traffic, len(config.Plan.Loads)),
	}
	for range config.Plan.Loads {
		m.ownCalls = append(m.ownCalls, make(chan struct{}, ownCallsMax))
	}
	m.closing, m.close = context.WithCancel(context.Background())
	return m
}

// Send plays this host's share of a load block, from now until arrivals ends. The
// transfers are pursued for as long as ctx lasts.
func (m *Merchants) Send(ctx, arrivals context.Context, block int) {
	source := newSource(m, block)
	if source.load.PaysSuggested {
		m.calls.Go(func() { source.followSuggestions(arrivals) })
	}
	traffic := record.Traffic{FromMs: time.Now().UnixMilli()}
	ended := make(chan time.Time, 1)
	context.AfterFunc(arrivals, func() { ended <- time.Now() })
	end := sync.OnceValue(func() time.Time { return <-ended })
	var due []*payment
	payDue := func() {
		m.start(ctx, due)
		due = nil
	}
	if source.load.BundleShare > 0 {
		m.calls.Go(func() { source.hasBundles.Store(m.awaitRules(arrivals, ledger.Version.HasBundles)) })
	}
	if source.load.GrantShare > 0 {
		m.calls.Go(func() { source.hasGrants.Store(m.awaitRules(arrivals, ledger.Version.HasGrants)) })
	}
	for at := time.Now(); ; {
		// In a flood this loop can fall behind. What was due before the end is then still sent, and timed.
		if at = at.Add(source.gap()); time.Until(at) > 0 {
			payDue()
			await.Sleep(arrivals, max(time.Until(at), source.sleepMin))
		}
		if arrivals.Err() != nil && at.After(end()) {
			break
		}
		traffic.Arrivals++
		if m.open.Load() >= openMax {
			traffic.Dropped++
			continue
		}
		if due = append(due, source.arrive(at)...); source.batcher == nil || len(due) >= groupMax {
			payDue()
		}
	}
	payDue()
	traffic.UntilMs = end().UnixMilli()
	m.mu.Lock()
	defer m.mu.Unlock()
	traffic.Late = m.traffic[block].Late
	m.traffic[block] = traffic
}

func (m *Merchants) start(ctx context.Context, group []*payment) {
	if len(group) > 0 {
		m.sent.Add(int64(len(group)))
		m.open.Add(int64(len(group)))
		m.calls.Go(func() { m.pay(ctx, group...) })
	}
}

// Progress returns how many transfers have been sent and are still without an
// outcome, and how long the latest one to be finalized waited.
func (m *Merchants) Progress() (sent, open int64, lastWait time.Duration) {
	return m.sent.Load(), m.open.Load(), time.Duration(m.lastWaitMs.Load()) * time.Millisecond
}

// Audit reads finalized balances at the upgraded nodes in turn.
func (m *Merchants) Audit(ctx context.Context, addresses []string) {
	// All at once: across real delay, one after another takes longer than other hosts stay up.
	var reads sync.WaitGroup
	for i, address := range addresses {
		reads.Go(func() { m.readBalance(ctx, m.upgraded[i%len(m.upgraded)], address, "finalized") })
	}
	reads.Wait()
}

// Finish waits for the calls under way, and adds all that happened to the record.
// Every Send must have returned, and the transfers' ctx have ended unless none is open.
func (m *Merchants) Finish(r *record.Record) {
	m.close()
	m.calls.Wait()
	r.Spooled, r.Transfers, r.Reads = m.spooled, m.transfers, m.reads
	for i, traffic := range m.traffic {
		traffic.Rate, traffic.BundleShare, traffic.GrantShare = m.Plan.Loads[i].Rate, m.Plan.Loads[i].BundleShare, m.Plan.Loads[i].GrantShare
		r.Loads[i] = traffic
	}
}

func (m *Merchants) readBalance(ctx context.Context, node int, address, at string) {
	read := m.Client.Balance(ctx, node, address, at)
	m.Archive.Want(ctx, node, read.Block.Hash)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reads = append(m.reads, read)
}
