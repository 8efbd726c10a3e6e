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
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

var errNoPatience = errors.New("no snapshot can be had")

// syncTasks are the fetches without which the node cannot serve.
type syncTasks struct {
	*Syncer
	// awaitsTrusted is set while an empty disk is to start from the trusted block.
	awaitsTrusted atomic.Bool
	vigil         vigil

	// Only Run uses these. done is nil unless a duty is running, and closes when it ends.
	done    chan struct{}
	cancel  context.CancelFunc
	started bool // Some duty has, since there was last none to do.

	// Only the duty that is running uses these.
	mode          syncMode
	stuckLoggedAt time.Time
	// interrupted is nil unless the last replay can be taken up again.
	interrupted      *planner.InterruptedError
	interruptedUnder *blocktree.Plan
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
	if wanted.Finalized != nil {
		d.awaitsTrusted.Store(false)
	}
	switch {
	case !wanted.Backfill.Hash.IsZero():
		return func(ctx context.Context) error { return d.fillIn(ctx, wanted) }
	case wanted.Accounts && !d.awaitsTrusted.Load():
		return d.getAccounts
	case wanted.Finalized != nil:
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
	d.search.narrow()
	d.started, d.mode, d.interrupted = false, syncMode{}, nil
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
	d.mode.jumps = max(d.mode.jumps, 1)
	plan := d.chain.Plan()
	hour := func() gap {
		return gap{pruned: d.chain.Wanted().Finalized != nil && halfHavePruned(d.peers.All(), wanted.BackfillTo, wanted.BackfillTo)}
	}
	jump := wanted.Finalized != nil && d.mode.wantsSnapshot(hour())
	if jump {
		if err := d.trySnapshot(ctx, wanted.Finalized); !errors.Is(err, errNoPatience) {
			return d.haltIfRefused(plan, wanted.Finalized, err)
		}
	}
	return d.replay(ctx, jump, hour, func(ctx context.Context) error {
		return d.backfill(ctx, wanted.Backfill.Height, wanted.BackfillTo)
	})
}

func (d *syncTasks) reachFinalized(ctx context.Context, final *ledger.Header) error {
	plan, at := d.chain.Plan(), d.chain.Status()
	if at.Halted != "" {
		return errors.New(at.Halted)
	}
	guarded := d.chain.CheckReplaceable()
	if d.chain.RejoinsAbove() > 0 {
		if guarded != nil {
			return fmt.Errorf("only a snapshot can take it past an invalid block, but %w", guarded)
		}
		return d.haltIfRefused(plan, final, d.trySnapshot(ctx, final))
	}
	jump, mayJump := d.mode.wantsSnapshot(d.gapTo(final)), guarded == nil && d.snapshotBeyondBlocks() < alwaysReplayBlocks
	if jump && mayJump {
		if err := d.trySnapshot(ctx, final); !errors.Is(err, errNoPatience) {
			return d.haltIfRefused(plan, final, err)
		}
	}
	err := d.replay(ctx, jump && mayJump, func() gap {
		if !mayJump {
			return gap{}
		}
		return d.gapTo(cmp.Or(d.chain.Wanted().Finalized, final))
	}, func(ctx context.Context) error { return d.pursueFinal(ctx, plan, final) })
	if errors.Is(err, errUnavailable) && d.mode.fruitless >= fruitlessReplaysMax && d.approach(ctx, final) == nil {
		err = nil
	}
	if d.vigil.unavailable.Store(errors.Is(err, errUnavailable)); !mayJump && errors.Is(err, errUnavailable) {
		d.search.widen()
	}
	if err != nil && jump && guarded != nil {
		err = fmt.Errorf("%w; if its peers have pruned the gap, add an archive to engine.p2p.boot; "+
			"it takes no snapshot, since %w", err, guarded)
	}
	return d.haltIfRefused(plan, final, err)
}

// pursueFinal goes on with the last replay if that failed for want of a peer, though a newer block may be final by now.
func (d *syncTasks) pursueFinal(ctx context.Context, plan *blocktree.Plan, final *ledger.Header) error {
	lead := planner.Lead{Ref: final.Ref(), Final: final}
	if last := d.interrupted; last != nil && d.interruptedUnder == plan && last.Lead.Height > d.chain.Status().Floor {
		lead = last.Lead
	}
	err := d.pursue(ctx, lead)
	d.interrupted, _ = errors.AsType[*planner.InterruptedError](err)
	d.interruptedUnder = plan
	return err
}

func (d *syncTasks) gapTo(final *ledger.Header) gap {
	at := d.chain.Status()
	blocks := final.Height - min(final.Height, at.Tip.Height)
	return gap{
		blocks: blocks, far: d.isFar(blocks, final), precious: d.wouldLoseALongHistory(final), begun: d.accountsFetched() > 0,
		pruned:   halfHavePruned(d.peers.All(), d.mode.firstNeeded(at.Tip.Height, at.Floor), at.Tip.Height),
		ordinary: d.chain.Footprint().HistorySpan <= ordinaryHistory,
	}
}

// isOffered reports whether some peer offers a snapshot near the finalized block. Time counts against a replay
// only then. Otherwise being cut off, alone or with peers that are of no use, would cost a node its history.
func (d *syncTasks) isOffered() bool {
	final := d.chain.Wanted().Finalized
	return final != nil && slices.ContainsFunc(d.peers.All(), func(p peers.Peer) bool {
		return slices.ContainsFunc(p.Snapshots, func(at ledger.Ref) bool { return at.Height > 0 && at.Height+headersMax > final.Height })
	})
}

// replay runs a fetch of blocks, which peers can withhold or drip. So it is timed, and ended once it lags and a snapshot is wanted.
// One that stands in for a snapshot is ended after its spell: a peer that has just restarted has none for some minutes,
// and a replay may take days.
func (d *syncTasks) replay(ctx context.Context, standsIn bool, ahead func() gap, fetch func(context.Context) error) error {
	began, reachedMs := time.Now(), d.chain.Head().TimeMs
	before, countedAt, counted := d.chain.Status(), began.Add(-retryAfter), time.Duration(0)
	count := func() {
		took, headMs := min(time.Since(countedAt), lookGapMax), d.chain.Head().TimeMs
		if !d.isOffered() {
			took = 0
		}
		d.mode.replayedFor(took, time.Duration(max(headMs, reachedMs)-reachedMs)*time.Millisecond)
		countedAt, counted, reachedMs = time.Now(), counted+took, headMs
	}
	err := unlessDripped(ctx, func(context.Context) bool {
		if count(); standsIn {
			return time.Since(began) >= d.mode.replaySpell()
		}
		if d.mode.lagLeft(0) > 0 {
			return false
		}
		g := ahead()
		return d.mode.lagLeft(g.blocks) <= 0 && d.mode.wantsSnapshot(g)
	}, fetch)
	count()
	after := d.chain.Status()
	d.mode.replayed(counted, after.Tip != before.Tip || after.HistoryFrom < before.HistoryFrom)
	if !errors.Is(err, errDripped) {
		return err
	}
	if standsIn {
		d.mode.spells++
	}
	return nil
}

// isFar reports whether a gap is quicker to jump. At the quickest pace, even one of many blocks can lie
// within the hour that a snapshot would need as well.
func (s *Syncer) isFar(blocks uint64, final *ledger.Header) bool {
	overAnHour := final.TimeMs > s.chain.Head().TimeMs+ledger.LifetimeMaxMs
	return blocks > s.snapshotBeyondBlocks() && (overAnHour || s.config.SnapshotBeyondBlocks != 0)
}

// snapshotBeyondBlocks is the gap that is quicker to jump than to replay.
func (s *Syncer) snapshotBeyondBlocks() uint64 {
	return cmp.Or(s.config.SnapshotBeyondBlocks, worthASnapshot(s.chain.State().Committed().Accounts()))
}

// wouldLoseALongHistory reports whether a snapshot would delete much more than it brings, of which some is still
// to be kept. That is worth a slower return, unless the operator has set `snapshot_beyond`.
func (s *Syncer) wouldLoseALongHistory(final *ledger.Header) bool {
	held := s.chain.Footprint()
	return s.config.SnapshotBeyondBlocks == 0 && held.HistorySpan > longHistory &&
		s.chain.Head().TimeMs+uint64(held.Retention.Milliseconds()) > final.TimeMs
}

// haltIfRefused is given the plan under which the attempt began, since a walk keeps that rule to its end.
func (d *syncTasks) haltIfRefused(plan *blocktree.Plan, final *ledger.Header, err error) error {
	if d.chain.ExcusesFinal(err) {
		return err
	}
	if errors.Is(err, blocktree.ErrInvalid) || errors.Is(err, blocktree.ErrWrongSide) || errors.Is(err, headers.ErrInvalid) {
		d.chain.HaltUnder(plan, fmt.Sprintf("%s: %s, or one before it (%v)", readiness.RefusesFinal, final.Ref(), err))
	}
	return err
}

// trySnapshot makes one attempt. Its error wraps errNoPatience once the caller should do without.
func (d *syncTasks) trySnapshot(ctx context.Context, trusted *ledger.Header) error {
	before, began := d.accountsFetched(), time.Now()
	err := d.takeSnapshot(ctx, trusted, d.mode.lost, d.speedCheck(began))
	if err == nil {
		d.mode, d.interrupted = syncMode{jumps: d.mode.jumps + 1}, nil
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	held := d.accountsFetched()
	if errors.Is(err, errDripped) {
		d.mode.dripped++
	} else if d.mode.snapshotFailed(time.Since(began)+retryAfter, held, held > before) || d.awaitsTrusted.Load() && d.mode.keepsTrusted(held) {
		return err
	}
	if d.begunSnapshot() != nil {
		if err := d.chain.State().AbandonImport(); err != nil {
			return err
		}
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
	return func(ctx context.Context, isRival func(*peers.Peer) bool) bool {
		running, held := time.Since(began), d.accountsFetched()
		if d.mode.isDripped(running, held) {
			return true
		}
		if d.awaitsTrusted.Load() || time.Since(probedAt) < probeEvery || !d.mode.isSlow(running, held) {
			return false
		}
		perSecond := d.probe(ctx, isRival, probed)
		probedAt = time.Now()
		return d.mode.isOutrun(running, held, perSecond)
	}
}

func (d *syncTasks) accountsFetched() uint64 { return accountsIn(d.begunSnapshot()) }

func accountsIn(begun *state.Import) (done uint64) {
	if begun != nil {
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
