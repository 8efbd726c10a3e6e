package compactblock

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Most of what the first look misses is on its way to the pool, and comes sooner than an answer
	// could. So peers are not asked for listenFor, unless for so few transfers that it costs nothing.
	listenFor = 250 * time.Millisecond
	fewMax    = 32
	// A block that aggregators carry is further ahead of its transfers. So the pool gets this long, while each look halves what is missing.
	fillingLasts = 2 * listenFor

	// Looks and questions come ever further apart, from tickMin up. A look also rests for several
	// times as long as it took, since a full pool is costly to search.
	tickMin      = 25 * time.Millisecond
	tickAgeShare = 8
	restsPerLook = 6
	looksFor     = 4
)

// ErrIncomplete means that neither the pool nor the peers had a block's transfers in time.
var ErrIncomplete = errors.New("the block's transfers could not be found")

// A Job is a compact block to be reconstructed.
type Job struct {
	Block    *ledger.Block // Without its transfers.
	ShortIDs []ledger.ShortID
	Sender   p2p.PeerID
	// Backup is how many proposers rank before this block's.
	Backup int
	// Needless reports whether the block has come another way meanwhile, or can no longer win.
	Needless func() bool
}

// Begin makes room for a block, so that peers may ask for it from now on. The caller must then call
// finish, which reconstructs it. That fails with [ledger.ErrWrongBody] if the short ids were not the block's own.
func (x *Exchange) Begin(job Job) (finish func(context.Context) (*ledger.Block, error)) {
	d := newPartialBlock(x.config.ChainID, &job.Block.Header, job.ShortIDs)
	origin, _ := x.config.Host.Origin(job.Sender)
	x.mu.Lock()
	defer x.mu.Unlock()
	e := x.cache(d, job.Block.Header.TimeMs, reconstructsFor)
	e.sender, e.origin, e.backup = job.Sender, origin, job.Backup
	e.plan = plan{timeout: x.config.Timeout, cursor: rand.IntN(len(job.ShortIDs)), asked: map[p2p.PeerID]*batch{}}
	f := &reconstruction{Exchange: x, job: job, entry: e, began: e.movedAt}
	return f.finish
}

// Advancing reports whether a block is being reconstructed, and has not stalled. Fetching it whole would
// then take longer, and the room on the link that it needs.
func (x *Exchange) Advancing(block wire.Hash) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.ContainsFunc(x.cached, func(e *entry) bool {
		return e.block == block && e.missing > 0 && time.Since(e.movedAt) < x.config.Timeout+listenFor
	})
}

// reconstruction is the work on one job.
type reconstruction struct {
	*Exchange

	job   Job
	entry *entry
	began time.Time
	// looked says that the pool has answered, and filling that the last look found a good part of what was missing.
	// The exchange's lock guards both.
	looked, filling bool
}

func (f *reconstruction) finish(ctx context.Context) (*ledger.Block, error) {
	var looker sync.WaitGroup
	defer looker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blind := make(chan struct{})
	looker.Go(func() { f.lookInPool(ctx, blind) })

	for f.pause(ctx, 0) && !f.job.Needless() {
		select {
		case <-blind:
			f.askPeers(true)
		default:
			f.askPeers(time.Since(f.began) >= listenFor && !f.isFilling())
		}
	}

	block, err := f.result()
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.drop(f.entry) // Or peers would be answered from it.
		f.metrics.incomplete.Inc()
		return nil, err
	}
	f.metrics.seconds.Observe(time.Since(f.began).Seconds())
	return block, nil
}

// isFilling waits for the pool's first answer as long as for a peer's. Engines are slow when processors are full, and
// every node would otherwise fetch every block whole just then.
func (f *reconstruction) isFilling() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.looked {
		return time.Since(f.began) < min(f.config.Timeout, timeoutDefault)
	}
	return f.filling && time.Since(f.began) < fillingLasts
}

func (f *reconstruction) result() (*ledger.Block, error) {
	f.mu.Lock()
	missing := f.entry.missing
	f.mu.Unlock()
	if missing > 0 {
		return nil, ErrIncomplete
	}
	block := *f.job.Block
	block.Body.Transfers = f.entry.transfers // They no longer change.
	return &block, block.CheckBody()
}

// pause waits for the next tick, and reports whether there is still work to do.
func (f *reconstruction) pause(ctx context.Context, atLeast time.Duration) bool {
	timer := time.NewTimer(max(atLeast, tickMin, time.Since(f.began)/tickAgeShare))
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-f.entry.over:
	case <-ctx.Done():
	}
	return false
}

// lookInPool closes blind when it stops, whether the pool has failed or can be expected to gain no more.
func (f *reconstruction) lookInPool(ctx context.Context, blind chan<- struct{}) {
	defer close(blind)
	for time.Since(f.began) < looksFor*f.config.Timeout {
		f.mu.Lock()
		search := ledger.Search{Header: f.job.Block.Header, ShortIDs: f.entry.missingIDs()}
		f.mu.Unlock()
		lookedAt := time.Now()
		found, err := f.config.Find(ctx, &search)
		if err != nil {
			return
		}
		source := f.metrics.fromPool
		if lookedAt.Sub(f.began) >= tickMin {
			source = f.metrics.fromPoolLater
		}
		f.mu.Lock()
		missed := f.entry.missing
		f.gain(f.entry, found, source)
		missing := f.entry.missing
		f.looked, f.filling = true, missing <= missed/2
		f.mu.Unlock()
		// The more are missing, the longer the last of them will take.
		expected := min(time.Duration(float64(tickMin)*math.Sqrt(float64(missing))), listenFor-tickMin)
		if !f.pause(ctx, max(expected, restsPerLook*time.Since(lookedAt))) {
			return
		}
	}
}

func (f *reconstruction) askPeers(evenForMany bool) {
	peers := f.sources()
	f.mu.Lock()
	defer f.mu.Unlock()
	if e := f.entry; e.missing > 0 && (evenForMany || e.missing <= fewMax) {
		ask := func(peer p2p.PeerID, places []uint16) {
			f.questions.Send(peer, wire.MustMarshal(&question{Block: e.block, Places: places}))
		}
		e.plan.assign(e.partialBlock, peers, time.Now(), ask)
		e.plan.hedge(e.partialBlock, peers, time.Now(), ask)
	}
}

// sources lists the block's sender, then the peers that this node chose, and then its callers, who can be anyone.
func (f *reconstruction) sources() (peers []p2p.PeerID) {
	if f.config.Host.Connected(f.job.Sender) {
		peers = append(peers, f.job.Sender)
	}
	remotes := f.config.Host.Remotes()
	rand.Shuffle(len(remotes), func(i, j int) { remotes[i], remotes[j] = remotes[j], remotes[i] })
	for _, chosen := range []bool{true, false} {
		for _, remote := range remotes {
			if remote.Chosen == chosen {
				peers = append(peers, remote.ID)
			}
		}
	}
	return peers
}
