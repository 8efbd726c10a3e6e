package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// snapshotPatience is how long a node that could replay the chain instead keeps
// trying for a snapshot. Its first peers may have none.
const snapshotPatience = 20 * time.Second

// replayTriesMax take a minute at least.
const replayTriesMax = 120

// duties are the fetches without which the node cannot serve.
type duties struct {
	*Syncer
	// awaitsTrusted is set while an empty disk is to start from the trusted block.
	awaitsTrusted atomic.Bool

	// Only Run uses these. done is nil unless a duty is running, and closes when it ends.
	done    chan struct{}
	cancel  context.CancelFunc
	started bool // Some duty has, since there was last none to do.

	// Only the duty that is running uses these.
	snapshotFailingSince time.Time
	stuckLoggedAt        time.Time
	// replayTries is how often replaying may still get nowhere before being far behind calls for
	// another snapshot. A large one is hours old when it has arrived, and so would the next be.
	replayTries int
}

func newDuties(s *Syncer) *duties {
	d := &duties{Syncer: s, stuckLoggedAt: time.Now()}
	d.awaitsTrusted.Store(!s.config.TrustedBlock.IsZero() && s.chain.Status().Tip.Height == 0)
	return d
}

// next returns the most pressing duty, or nil.
func (d *duties) next(wanted *chain.Wanted) func(context.Context) error {
	switch {
	case !wanted.Backfill.Hash.IsZero():
		return func(ctx context.Context) error { return d.backfill(ctx, wanted.Backfill.Height, wanted.BackfillTo) }
	case wanted.Finalized != nil:
		d.awaitsTrusted.Store(false)
		return func(ctx context.Context) error { return d.reachFinalized(ctx, wanted.Finalized) }
	case d.awaitsTrusted.Load():
		return d.startFromTrusted
	}
	return nil
}

func (d *duties) start(ctx context.Context, duty func(context.Context) error) {
	done := make(chan struct{})
	ctx, d.cancel = context.WithCancel(ctx)
	d.done, d.started = done, true
	go func() {
		defer close(done)
		d.perform(ctx, duty)
	}()
}

// stop ends the duty that is running, if one is, and waits for it.
func (d *duties) stop() {
	if d.done != nil {
		d.cancel()
		<-d.done
		d.done = nil
	}
}

// finish frees the disk of a snapshot that turned out not to be needed. One left by
// an earlier run is kept until a duty has had the chance to resume it.
func (d *duties) finish() error {
	if !d.started {
		return nil
	}
	d.stop()
	d.started, d.replayTries, d.snapshotFailingSince = false, 0, time.Time{}
	if d.chain.State().Importing() == nil {
		return nil
	}
	return d.chain.State().AbandonImport()
}

func (d *duties) perform(ctx context.Context, duty func(context.Context) error) {
	err := duty(ctx)
	pause := lookGap
	if err != nil && ctx.Err() == nil {
		pause = retryAfter
		if time.Since(d.stuckLoggedAt) >= stuckLogEvery {
			d.stuckLoggedAt = time.Now()
			d.log.Warn("catching up is held up; trying again", "peers", len(d.peers.All()), "error", err)
		}
	}
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
}

func (d *duties) reachFinalized(ctx context.Context, final *ledger.Header) error {
	at := d.chain.Status()
	if at.Halted != "" {
		return errors.New(at.Halted)
	}
	far := d.replayTries == 0 && final.Height > at.Tip.Height+d.config.SnapshotBeyondBlocks
	pruned := !slices.ContainsFunc(d.peers.All(), func(p peers.Peer) bool {
		return p.HistoryFrom <= at.Tip.Height+1 && p.Head != p.LastWork
	})
	if far || pruned {
		// Failing that, it replays: at once if it is near, since what peers say of
		// their history may be out of date.
		err := d.trySnapshot(ctx, final)
		if err == nil {
			d.replayTries = replayTriesMax
		}
		if err == nil || (!d.outOfPatience() && (far || !errors.Is(err, errNoSnapshot))) {
			return d.haltIfRefused(final, err)
		}
	}
	err := d.pursue(ctx, lead{Ref: final.Ref(), final: final})
	if d.chain.Status().Tip == at.Tip {
		d.replayTries = max(d.replayTries-1, 0)
	}
	return d.haltIfRefused(final, err)
}

func (d *duties) haltIfRefused(final *ledger.Header, err error) error {
	if errors.Is(err, chain.ErrInvalid) || errors.Is(err, chain.ErrShadow) || errors.Is(err, errBadChain) {
		d.chain.Halt(fmt.Sprintf("the network finalized block %s, on a chain that this node refuses (%v); check the network file and the software's version",
			final.Ref(), err))
	}
	return err
}

// trySnapshot renews the patience if accounts came, so that one hitch does not waste hours of them.
func (d *duties) trySnapshot(ctx context.Context, trusted *ledger.Header) error {
	before := d.accountsFetched()
	err := d.takeSnapshot(ctx, trusted)
	if d.accountsFetched() > before {
		d.snapshotFailingSince = time.Time{}
	}
	return err
}

func (d *duties) accountsFetched() (done uint64) {
	if begun := d.chain.State().Importing(); begun != nil {
		done, _ = begun.Progress()
	}
	return done
}

func (d *duties) outOfPatience() bool {
	if d.snapshotFailingSince.IsZero() {
		d.snapshotFailingSince = time.Now()
	}
	return time.Since(d.snapshotFailingSince) > snapshotPatience
}

func (d *duties) startFromTrusted(ctx context.Context) error {
	headers, err := d.fetchHeaders(ctx, hint{}, span{Newest: d.config.TrustedBlock, Count: 1})
	if err == nil && headers[0].Kind != ledger.KindWork {
		err = errors.New("it is not a work block")
	}
	if err == nil {
		err = d.trySnapshot(ctx, &headers[0])
	}
	if err != nil && ctx.Err() == nil && d.outOfPatience() {
		d.log.Warn("cannot start from the trusted block, so starting from genesis; a newer one would be quicker",
			"block", d.config.TrustedBlock, "error", err)
		err = nil
	}
	if err == nil {
		d.awaitsTrusted.Store(false)
	}
	return err
}
