package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

var errNoPatience = errors.New("no snapshot can be had")

// syncTasks are the fetches without which the node cannot serve.
type syncTasks struct {
	*Syncer
	// awaitsTrusted is set while an empty disk is to start from the trusted block.
	awaitsTrusted atomic.Bool

	// Only Run uses these. done is nil unless a duty is running, and closes when it ends.
	done    chan struct{}
	cancel  context.CancelFunc
	started bool // Some duty has, since there was last none to do.

	// Only the duty that is running uses these.
	mode          syncMode
	stuckLoggedAt time.Time
}

func newSyncTasks(s *Syncer) *syncTasks {
	d := &syncTasks{Syncer: s, stuckLoggedAt: time.Now()}
	// The node's miner, or gossip, may have put blocks on genesis while the snapshot was being fetched.
	at, trusted := s.chain.Status(), s.config.TrustedBlock
	begun := at.Terminal == nil && !s.chain.Has(trusted) && s.chain.State().Importing() != nil &&
		s.chain.CheckReplaceable() == nil
	d.awaitsTrusted.Store(!trusted.IsZero() && (at.Tip.Height == 0 || begun))
	return d
}

// next returns the most pressing duty, or nil.
func (d *syncTasks) next(wanted *chain.Wanted) func(context.Context) error {
	switch {
	case !wanted.Backfill.Hash.IsZero():
		return func(ctx context.Context) error { return d.fillIn(ctx, wanted) }
	case wanted.Finalized != nil:
		d.awaitsTrusted.Store(false)
		return func(ctx context.Context) error { return d.reachFinalized(ctx, wanted.Finalized) }
	case d.awaitsTrusted.Load():
		return d.startFromTrusted
	}
	return nil
}

func (d *syncTasks) start(ctx context.Context, duty func(context.Context) error) {
	done := make(chan struct{})
	ctx, d.cancel = context.WithCancel(ctx)
	d.done, d.started = done, true
	go func() {
		defer close(done)
		d.perform(ctx, duty)
	}()
}

// stop ends the duty that is running, if one is, and waits for it.
func (d *syncTasks) stop() {
	if d.done != nil {
		d.cancel()
		<-d.done
		d.done = nil
	}
}

// finish frees the disk of a snapshot that turned out not to be needed. One left by
// an earlier run is kept until a duty has had the chance to resume it.
func (d *syncTasks) finish() error {
	if !d.started {
		return nil
	}
	d.stop()
	d.started, d.mode = false, syncMode{}
	if d.chain.State().Importing() == nil {
		return nil
	}
	return d.chain.State().AbandonImport()
}

func (d *syncTasks) perform(ctx context.Context, duty func(context.Context) error) {
	err := duty(ctx)
	pause := lookGap
	if err != nil && ctx.Err() == nil {
		pause = retryAfter
		if time.Since(d.stuckLoggedAt) >= stuckLogEvery {
			d.stuckLoggedAt = time.Now()
			d.log.Warn("catching up is held up; trying again", "peers", len(d.peers.All()), "error", err)
		}
	}
	await.Sleep(ctx, pause)
}

// fillIn fetches the hour before a snapshot. A node that went down before it had that can return
// to find that its peers have pruned it, and then only another snapshot will do.
func (d *syncTasks) fillIn(ctx context.Context, wanted *chain.Wanted) error {
	d.mode.jumped = true
	plan := d.chain.Plan()
	if wanted.Finalized != nil && d.mode.wantsSnapshot(false, halfHavePruned(d.peers.All(), wanted.BackfillTo, wanted.BackfillTo)) {
		if err := d.trySnapshot(ctx, wanted.Finalized); !errors.Is(err, errNoPatience) {
			return d.haltIfRefused(plan, wanted.Finalized, err)
		}
	}
	err := d.backfill(ctx, wanted.Backfill.Height, wanted.BackfillTo)
	d.mode.replayed(d.chain.Wanted().Backfill != wanted.Backfill)
	return err
}

func (d *syncTasks) reachFinalized(ctx context.Context, final *ledger.Header) error {
	plan, at := d.chain.Plan(), d.chain.Status()
	if at.Halted != "" {
		return errors.New(at.Halted)
	}
	gapBlocks := final.Height - min(final.Height, at.Tip.Height)
	far := gapBlocks > d.snapshotBeyondBlocks()
	sparing := far && d.wouldLoseALongHistory(final) && d.mode.sparingLeft(gapBlocks) > 0
	pruned := halfHavePruned(d.peers.All(), d.mode.firstNeeded(at.Tip.Height, at.Floor), at.Tip.Height)
	jump := d.mode.wantsSnapshot(far && !sparing, pruned)
	guarded := d.chain.CheckReplaceable()
	if jump && guarded == nil && d.snapshotBeyondBlocks() < alwaysReplayBlocks {
		if err := d.trySnapshot(ctx, final); !errors.Is(err, errNoPatience) {
			return d.haltIfRefused(plan, final, err)
		}
		// A peer that has just restarted has no snapshot for some minutes, and a replay may take days.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.mode.replaySpell())
		defer cancel()
	} else if sparing && guarded == nil {
		return d.haltIfRefused(plan, final, d.replaySparing(ctx, final, gapBlocks))
	}
	err := d.pursue(ctx, planner.Lead{Ref: final.Ref(), Final: final})
	d.mode.replayed(d.chain.Status().Tip != at.Tip)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		d.mode.spells++
		return nil
	}
	if err != nil && jump && guarded != nil {
		err = fmt.Errorf("%w; if its peers have pruned the gap, add an archive to engine.p2p.boot; "+
			"it takes no snapshot, since %w", err, guarded)
	}
	return d.haltIfRefused(plan, final, err)
}

// replaySparing replays a gap that would be quicker to jump. Peers can claim it, and then withhold or drip it, so the time and
// the failures are counted. That is only while some peer offers a snapshot near the final block, or being cut off, alone or with
// peers that are of no use, would cost a node its history.
func (d *syncTasks) replaySparing(ctx context.Context, final *ledger.Header, gapBlocks uint64) error {
	ctx, cancel := context.WithTimeout(ctx, d.mode.sparingLeft(gapBlocks))
	defer cancel()
	began, tip, fromMs := time.Now(), d.chain.Status().Tip, d.chain.Head().TimeMs
	offered := slices.ContainsFunc(d.peers.All(), func(p peers.Peer) bool {
		return slices.ContainsFunc(p.Snapshots, func(at ledger.Ref) bool { return at.Height+headersMax > final.Height })
	})
	err := d.pursue(ctx, planner.Lead{Ref: final.Ref(), Final: final})
	d.mode.replayed(d.chain.Status().Tip != tip || !offered)
	var took time.Duration
	if offered {
		took = time.Since(began) + retryAfter
	}
	d.mode.spared(took, time.Duration(max(d.chain.Head().TimeMs, fromMs)-fromMs)*time.Millisecond)
	return err
}

// snapshotBeyondBlocks is the gap that is quicker to jump than to replay.
func (s *Syncer) snapshotBeyondBlocks() uint64 {
	return cmp.Or(s.config.SnapshotBeyondBlocks, worthASnapshot(s.chain.State().Committed().Accounts()))
}

// wouldLoseALongHistory reports whether a snapshot would delete more than ordinary nodes hold, of which some is still
// to be kept. That is worth a slower return, unless the operator has set `snapshot_beyond`.
func (s *Syncer) wouldLoseALongHistory(final *ledger.Header) bool {
	held := s.chain.Footprint()
	return s.config.SnapshotBeyondBlocks == 0 && held.HistorySpan > longHistory &&
		s.chain.Head().TimeMs+uint64(held.Retention.Milliseconds()) > final.TimeMs
}

// haltIfRefused is given the plan under which the attempt began, since a walk keeps that rule to its end.
func (d *syncTasks) haltIfRefused(plan *blocktree.Plan, final *ledger.Header, err error) error {
	if errors.Is(err, blocktree.ErrInvalid) || errors.Is(err, blocktree.ErrWrongSide) || errors.Is(err, headers.ErrInvalid) {
		d.chain.HaltUnder(plan, fmt.Sprintf("the network finalized block %s, on a chain that this node refuses (%v); check the network file and the software's version",
			final.Ref(), err))
	}
	return err
}

// trySnapshot makes one attempt. Its error wraps errNoPatience once the caller should do without.
func (d *syncTasks) trySnapshot(ctx context.Context, trusted *ledger.Header) error {
	before, began := d.accountsFetched(), time.Now()
	err := d.takeSnapshot(ctx, trusted, d.mode.lost, d.speedCheck(began))
	if err == nil {
		d.mode = syncMode{jumped: true}
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	held := d.accountsFetched()
	if errors.Is(err, errDripped) {
		d.mode.dripped++
	} else if d.mode.snapshotFailed(time.Since(began)+retryAfter, held, held > before) {
		return err
	}
	if abandonErr := d.chain.State().AbandonImport(); abandonErr != nil {
		return abandonErr
	}
	d.mode.lost = d.mode.lost || held > 0 && (!errors.Is(err, errDripped) || errors.Is(err, errNoResume))
	if d.mode.snapshotTook = 0; held == 0 && !errors.Is(err, errDripped) {
		return fmt.Errorf("%w: %w", errNoPatience, err)
	}
	d.log.Warn("no peer serves the snapshot that was begun, or not fast enough; starting again at another", "accounts_dropped", held, "error", err)
	d.mode.snapshotFailingFor = 0
	return err
}

// speedCheck judges one attempt. A node that starts from the trusted block probes nobody, since it could take no newer snapshot.
func (d *syncTasks) speedCheck(began time.Time) speedCheck {
	probedAt, probed := began, map[p2p.PeerID]bool{}
	return func(ctx context.Context, rivals hint) bool {
		running, held := time.Since(began), d.accountsFetched()
		if d.mode.isDripped(running, held) {
			return true
		}
		if d.awaitsTrusted.Load() || time.Since(probedAt) < probeEvery || !d.mode.isSlow(running, held) {
			return false
		}
		perSecond := d.probe(ctx, rivals, probed)
		probedAt = time.Now()
		return d.mode.isOutrun(running, held, perSecond)
	}
}

func (d *syncTasks) accountsFetched() (done uint64) {
	if begun := d.chain.State().Importing(); begun != nil {
		done, _ = begun.Progress()
	}
	return done
}

func (d *syncTasks) startFromTrusted(ctx context.Context) error {
	began := time.Now()
	headers, err := d.fetchHeaders(ctx, hint{}, span{Newest: d.config.TrustedBlock, Count: 1})
	if err == nil && headers[0].Kind != ledger.KindWork {
		err = errors.New("it is not a work block")
	}
	if err == nil {
		err = d.trySnapshot(ctx, &headers[0])
	} else if !d.mode.snapshotFailed(time.Since(began)+retryAfter, d.accountsFetched(), false) {
		err = fmt.Errorf("%w: %w", errNoPatience, err)
	}
	// No newer snapshot can stand in for one that is dripped, since only this block is trusted.
	if (errors.Is(err, errNoPatience) || errors.Is(err, errDripped)) && ctx.Err() == nil {
		d.log.Warn("cannot start from the trusted block, so starting from genesis; a newer one would be quicker",
			"block", d.config.TrustedBlock, "error", err)
		err = nil
	}
	if err == nil {
		d.awaitsTrusted.Store(false)
	}
	return err
}
