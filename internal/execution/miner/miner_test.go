package miner

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fakeChain takes every block at height 0, so at a fixed difficulty. The tests run on synctest's clock, so an hour
// of mining takes only as long as its hashes.
type fakeChain struct {
	t                      *testing.T
	buildTime, executeTime time.Duration

	mu         sync.Mutex
	head       ledger.Header
	stopped    bool
	executedAt time.Time // When the head will have been.
	empty      int
	foundAt    []time.Time
	oldestAge  time.Duration // Of a template, when it was sealed.
}

const (
	difficulty      = 60
	hashesPerSecond = 30 // Under one hash a batch, so fractions must be carried.
	blockTime       = 2 * time.Second
)

func (c *fakeChain) Tip() Tip {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Tip{Header: c.head, Minable: !c.stopped, Unexecuted: time.Now().Before(c.executedAt)}
}

func (c *fakeChain) Template(_ context.Context, parent wire.Hash, _ func(wire.Hash) bool) (*ledger.Block, error) {
	header := ledger.Header{Parent: parent, TimeMs: uint64(time.Now().UnixMilli()), Difficulty: difficulty}
	if tip := c.Tip(); tip.Unexecuted && tip.Header.Hash() == parent {
		c.t.Error("a template was asked for on a block that has not been executed")
	}
	time.Sleep(c.buildTime)
	return &ledger.Block{Header: header, Body: ledger.Body{Transfers: make([]ledger.Transfer, 1)}}, nil
}

func (c *fakeChain) Stopgap(parent wire.Hash, _ *ledger.Block) (*ledger.Block, error) {
	return &ledger.Block{Header: ledger.Header{Parent: parent, TimeMs: uint64(time.Now().UnixMilli()), Difficulty: difficulty}}, nil
}

func (c *fakeChain) Import(context.Context, *ledger.Block) error { return nil }

func (c *fakeChain) Publish(_ context.Context, block *ledger.Block) error {
	defer time.Sleep(c.executeTime)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.executedAt = time.Now().Add(c.executeTime); len(block.Body.Transfers) == 0 {
		c.empty++
	}
	if c.stopped || block.Header.Parent != c.head.Hash() || !work.Sealed(block.Header.Hash(), difficulty) {
		c.t.Errorf("published %+v while stopped was %v", block.Header, c.stopped)
	}
	c.head, c.foundAt = block.Header, append(c.foundAt, time.Now())
	c.oldestAge = max(c.oldestAge, time.Since(time.UnixMilli(int64(block.Header.TimeMs))))
	return nil
}

func (c *fakeChain) mineFor(span time.Duration) {
	ctx, cancel := context.WithTimeout(c.t.Context(), span)
	defer cancel()
	Run(ctx, c, hashesPerSecond, slog.New(slog.DiscardHandler))
}

func TestBlockTimesAreExponentialAtTheCappedRateHoweverSlowTheEngineIs(t *testing.T) {
	const expected = 2500
	for _, buildTime := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		race.Bubble(t, func(t *testing.T) {
			c := &fakeChain{t: t, buildTime: buildTime, executeTime: buildTime, head: ledger.Header{Difficulty: difficulty}}
			c.mineFor(expected * blockTime)
			long := 0
			for i := 1; i < len(c.foundAt); i++ {
				if c.foundAt[i].Sub(c.foundAt[i-1]) > blockTime {
					long++
				}
			}
			// Both bounds are five standard deviations.
			found := float64(len(c.foundAt))
			if math.Abs(found-expected) > 250 || math.Abs(float64(long)/found-1/math.E) > 0.05 {
				t.Errorf("%v blocks, of which %d took longer than the mean", found, long)
			}
			// Only the blocks that are found before a template can be ready are empty.
			if want := 1 - math.Exp(-float64(2*buildTime)/float64(blockTime)); math.Abs(float64(c.empty)/found-want) > 0.06 {
				t.Errorf("with an engine that takes %v, %d of %v blocks were empty", buildTime, c.empty, found)
			}
			// It is hashed while the next is built.
			if c.oldestAge > 2*buildTime+templateLifeMax+batchInterval {
				t.Errorf("sealed a template that was %v old", c.oldestAge)
			}
		})
	}
}

// stuckChain's templates take until they are abandoned.
type stuckChain struct {
	fakeChain
	asked atomic.Int32
}

func (c *stuckChain) Template(ctx context.Context, _ wire.Hash, _ func(wire.Hash) bool) (*ledger.Block, error) {
	c.asked.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestATemplateThatCanNoLongerBeUsedDoesNotHoldUpTheNext(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		c := &stuckChain{fakeChain: fakeChain{t: t}}
		go Run(t.Context(), c, 1e-9, slog.New(slog.DiscardHandler))
		for i, step := range []struct{ transfers, asked int32 }{{0, 1}, {0, 1}, {5, 2}} {
			c.mu.Lock()
			c.head = ledger.Header{TimeMs: uint64(i), Difficulty: difficulty, TransferCount: uint32(step.transfers)}
			c.mu.Unlock()
			if time.Sleep(4 * batchInterval); c.asked.Load() != step.asked {
				t.Errorf("after a block of %d it has asked for %d templates", step.transfers, c.asked.Load())
			}
		}
	})
}

// replayingChain has a new head twenty times a second, and counts the blocks that it is asked to make.
type replayingChain struct {
	fakeChain
	made, found atomic.Int32
}

func (c *replayingChain) Tip() Tip {
	return Tip{Header: ledger.Header{TimeMs: uint64(time.Now().UnixMilli() / 50), Difficulty: difficulty}, Minable: true, Replayed: true}
}

func (c *replayingChain) Stopgap(parent wire.Hash, earlier *ledger.Block) (*ledger.Block, error) {
	c.made.Add(1)
	return c.fakeChain.Stopgap(parent, earlier)
}

func (c *replayingChain) Publish(context.Context, *ledger.Block) error { c.found.Add(1); return nil }

func TestAMinerHashesOnButMakesFewBlocksWhileOldOnesAreReplayed(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		const expected = 400
		c := &replayingChain{fakeChain: fakeChain{t: t}}
		ctx, cancel := context.WithTimeout(t.Context(), expected*blockTime)
		defer cancel()
		Run(ctx, c, hashesPerSecond, slog.New(slog.DiscardHandler))
		if made, found := c.made.Load(), c.found.Load(); made > 4*expected || found < expected/2 {
			t.Errorf("it made %d blocks and sealed %d, in the time for %d", made, found, expected)
		}
	})
}

func TestMiningStopsWhenTheChainSaysSoAndResumes(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		c := &fakeChain{t: t, head: ledger.Header{Difficulty: difficulty}}
		var miner sync.WaitGroup
		miner.Go(func() { c.mineFor(400 * blockTime) })
		found := 0
		for _, stopped := range []bool{true, false, true} {
			synctest.Wait()
			c.mu.Lock()
			c.stopped = stopped
			c.mu.Unlock()
			time.Sleep(100 * blockTime)
			synctest.Wait() // The miner hashes at this very instant too.
			c.mu.Lock()
			if (len(c.foundAt) == found) != stopped {
				t.Errorf("found %d blocks while stopped was %v", len(c.foundAt)-found, stopped)
			}
			found = len(c.foundAt)
			c.mu.Unlock()
		}
		miner.Wait()
	})
}

func TestAPauseIsNotMadeUpFor(t *testing.T) {
	b, start := budget{perSecond: 1000}, time.Now()
	b.reset(start)
	if hashes := b.draw(start.Add(time.Hour)); hashes != 500 {
		t.Errorf("%d hashes at once after an hour's pause", hashes)
	}
}

func TestAMinerChargesOnlyTheTimeThatItHashedAtAHeight(t *testing.T) {
	m, now := &miner{budget: budget{perSecond: 1000}}, time.Now()
	hashFor := func(span time.Duration) {
		now = now.Add(time.Minute) // It was waiting for its engine.
		m.budget.reset(now)
		m.budget.draw(now.Add(span))
	}
	hashFor(creditMax)
	for _, step := range []struct{ height, wantMs uint64 }{{1, 0}, {1, 300}, {1, 600}, {2, 0}} {
		if got := m.hashedMs(step.height); got != step.wantMs {
			t.Errorf("at height %d: %d ms, want %d", step.height, got, step.wantMs)
		}
		hashFor(300 * time.Millisecond)
	}
}

// hardChain has blocks that nobody will find. It counts the looks at its tip since it gave one.
type hardChain struct {
	fakeChain

	given atomic.Bool
	looks chan struct{}
}

func (c *hardChain) Tip() Tip {
	if c.given.Load() {
		await.Nudge(c.looks)
	}
	return Tip{Header: ledger.Header{Height: 1, Difficulty: 1 << 60}, BlockTimeMs: 1000, Minable: true}
}

func (c *hardChain) Stopgap(parent wire.Hash, _ *ledger.Block) (*ledger.Block, error) {
	c.given.Store(true)
	return &ledger.Block{Header: ledger.Header{Parent: parent, Height: 2, TimeMs: 1000, Difficulty: 1 << 60}}, nil
}

func (c *hardChain) Template(_ context.Context, parent wire.Hash, _ func(wire.Hash) bool) (*ledger.Block, error) {
	return c.Stopgap(parent, nil)
}

// One batch at this cap would take days.
func TestAMinerWhoseCapIsBeyondItsProcessorStillLooksAtTheTipAndStops(t *testing.T) {
	chain, ended := &hardChain{looks: make(chan struct{}, 1)}, make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		Run(ctx, chain, 1e14, slog.New(slog.DiscardHandler))
		close(ended)
	}()
	for i, awaited := range []chan struct{}{chain.looks, chain.looks, chain.looks, ended} {
		if awaited == ended {
			cancel()
		}
		select {
		case <-awaited:
		case <-time.After(30 * time.Second):
			t.Fatalf("it is still hashing, at step %d", i)
		}
	}
}
