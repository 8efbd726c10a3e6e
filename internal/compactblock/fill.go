package compactblock

import (
	"context"
	"errors"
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

	// Looks and questions come ever further apart, from tickMin up. A look also rests for several
	// times as long as it took, since a full pool is costly to search.
	tickMin       = 25 * time.Millisecond
	tickAgeShare  = 8
	restsPerLook  = 6
	looksPatience = 2

	// In a block larger than carryUpTo, the newest that fit span too short a time to repay their bytes.
	carryUpTo = 8 * CarriedMax
	// newestWithin keeps a slow engine from delaying a block by more than its answer could save.
	newestWithin = 50 * time.Millisecond
)

// ErrUnfilled means that neither the pool nor the peers had a block's transfers in time.
var ErrUnfilled = errors.New("the block's transfers could not be found")

// A Job is a short block to be filled.
type Job struct {
	Outline *ledger.Block // It may carry a few of the transfers, in any order.
	Tags    []ledger.Tag
	Sender  p2p.PeerID
	// Needless reports whether the block has come another way meanwhile.
	Needless func() bool
}

// Newest returns the transfers that the outline of this node's own block should carry, since the
// block would overtake them. There may be none.
func (x *Exchange) Newest(ctx context.Context, header *ledger.Header, tags []ledger.Tag) []ledger.Transfer {
	if len(tags) > carryUpTo {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, newestWithin)
	defer cancel()
	newest, _ := x.config.Find(ctx, &ledger.Search{Header: *header, OnlyNewest: true, Tags: tags})
	return newest[:min(len(newest), CarriedMax)]
}

// Begin makes room for a block, so that peers may ask for it from now on. The caller must then call
// finish, which fills it. That fails with [ledger.ErrWrongBody] if the tags were not the block's own.
func (x *Exchange) Begin(job Job) (finish func(context.Context) (*ledger.Block, error)) {
	d := newDraft(x.config.ChainID, job.Outline.Header.Hash(), job.Tags)
	x.mu.Lock()
	defer x.mu.Unlock()
	e := x.hold(d, job.Outline.Header.TimeMs, fillsFor)
	e.sender = job.Sender
	e.plan = plan{patience: x.config.Patience, cursor: rand.IntN(len(job.Tags)), asked: map[p2p.PeerID]*piece{}}
	e.movedAt = time.Now()
	x.gain(e, job.Outline.Body.Transfers, x.metrics.carried)
	f := &filling{Exchange: x, job: job, entry: e, began: e.movedAt}
	return f.finish
}

// Advancing reports whether a block is being filled, and has not stalled. Fetching it whole would
// then take longer, and the room on the link that it needs.
func (x *Exchange) Advancing(block wire.Hash) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.ContainsFunc(x.held, func(e *entry) bool {
		return e.block == block && e.missing > 0 && time.Since(e.movedAt) < x.config.Patience+listenFor
	})
}

// filling is the work on one job.
type filling struct {
	*Exchange

	job   Job
	entry *entry
	began time.Time
}

func (f *filling) finish(ctx context.Context) (*ledger.Block, error) {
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
			f.askPeers(time.Since(f.began) >= listenFor)
		}
	}

	block, err := f.result()
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.drop(f.entry) // Or peers would be answered from it.
		f.metrics.unfilled.Inc()
		return nil, err
	}
	f.metrics.seconds.Observe(time.Since(f.began).Seconds())
	return block, nil
}

func (f *filling) result() (*ledger.Block, error) {
	f.mu.Lock()
	missing := f.entry.missing
	f.mu.Unlock()
	if missing > 0 {
		return nil, ErrUnfilled
	}
	block := *f.job.Outline
	block.Body.Transfers = f.entry.transfers // They no longer change.
	return &block, block.CheckBody()
}

// pause waits for the next tick, and reports whether there is still work to do.
func (f *filling) pause(ctx context.Context, atLeast time.Duration) bool {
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
func (f *filling) lookInPool(ctx context.Context, blind chan<- struct{}) {
	defer close(blind)
	for time.Since(f.began) < looksPatience*f.config.Patience {
		f.mu.Lock()
		search := ledger.Search{Header: f.job.Outline.Header, Tags: f.entry.missingTags()}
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
		f.gain(f.entry, found, source)
		f.mu.Unlock()
		if !f.pause(ctx, restsPerLook*time.Since(lookedAt)) {
			return
		}
	}
}

func (f *filling) askPeers(evenForMany bool) {
	peers := f.config.Host.Peers()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if f.config.Host.Connected(f.job.Sender) {
		peers = slices.Insert(peers, 0, f.job.Sender)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if e := f.entry; e.missing > 0 && (evenForMany || e.missing <= fewMax) {
		e.plan.assign(e.draft, peers, time.Now(), func(peer p2p.PeerID, places []uint16) {
			f.questions.Send(peer, wire.MustMarshal(&question{Block: e.block, Places: places}))
		})
	}
}
