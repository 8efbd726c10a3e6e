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

// duties are the fetches without which the node cannot serve.
type duties struct {
	*Syncer
	// awaitsTrusted is set while an empty disk is to start from the trusted block.
	awaitsTrusted atomic.Bool

	// Only the duty that is running uses these.
	snapshotFailingSince time.Time
	stuckLoggedAt        time.Time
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
	far := final.Height > at.Tip.Height+d.config.SnapshotBeyondBlocks
	pruned := !slices.ContainsFunc(d.peers.All(), func(p peers.Peer) bool {
		return p.HistoryFrom <= at.Tip.Height+1 && p.Head != p.LastWork
	})
	var err error
	if far || pruned {
		var giveUp bool
		if giveUp, err = d.trySnapshot(ctx, final); !giveUp && (far || !errors.Is(err, errNoSnapshot)) {
			return d.haltIfRefused(final, err)
		}
	}
	err = d.pursue(ctx, lead{Ref: final.Ref(), final: final})
	if err == nil {
		d.snapshotFailingSince = time.Time{}
		err = d.chain.State().AbandonImport()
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

func (d *duties) trySnapshot(ctx context.Context, trusted *ledger.Header) (giveUp bool, err error) {
	if err = d.takeSnapshot(ctx, trusted); err == nil {
		d.snapshotFailingSince = time.Time{}
		return false, nil
	}
	return d.outOfPatience(), err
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
		err = d.takeSnapshot(ctx, &headers[0])
	}
	if err != nil && ctx.Err() == nil && d.outOfPatience() {
		d.log.Warn("cannot start from the trusted block, so starting from genesis; a newer one would be quicker",
			"block", d.config.TrustedBlock, "error", err)
		err = d.chain.State().AbandonImport()
	}
	if err == nil {
		d.snapshotFailingSince = time.Time{}
		d.awaitsTrusted.Store(false)
	}
	return err
}
