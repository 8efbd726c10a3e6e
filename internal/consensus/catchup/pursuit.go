package catchup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
)

const (
	// failuresMax failures in a row cost a chosen peer its place.
	failuresMax = 3
	// pursuitLastsMin is longer than any request may take, so that one large answer on a slow line is never cut short.
	pursuitLastsMin = 45 * time.Second
)

// A pursuit is the fetching of one peer's chain. There is one at a time, so that no block comes
// twice, and it keeps that place from other claims only for as long as its patience lasts.
type pursuit struct {
	lead     claim
	began    time.Time
	patience patience
	cancel   context.CancelFunc
	ended    chan struct{}
	// restarted says that it moved the chain to a checkpoint. It may be read once ended is closed.
	restarted bool
}

// pursue starts a pursuit if there is none and a peer claims to be ahead, or cuts a fruitless one short.
func (s *Syncer) pursue(ctx context.Context, tasks *sync.WaitGroup) {
	view := s.config.Driver.View()
	ahead := s.claims.list(func(c claim) bool { return !c.pursued && s.isAhead(view, c.status) })
	if p := s.pursuit; p != nil {
		lapsed := p.patience.lapsed(time.Now(), s.verifiedCount()) && time.Since(p.began) > pursuitLastsMin
		if lapsed && slices.ContainsFunc(ahead, func(c claim) bool { return c.peer != p.lead.peer }) {
			p.cancel()
		}
		return
	}
	// The first that will do, and not the best: it costs a liar nothing to claim the best.
	for _, lead := range ahead {
		fetch := s.route(view, lead)
		if fetch == nil {
			continue
		}
		p := &pursuit{lead: lead, began: time.Now(), patience: s.newPatience(), ended: make(chan struct{})}
		ctx, p.cancel = context.WithCancel(ctx)
		s.pursuit = p
		tasks.Go(func() {
			defer close(p.ended)
			defer p.cancel()
			err := fetch(ctx, p)
			s.progress.end()
			s.conclude(lead, err)
		})
		return
	}
}

// A sourceError is a failure that is owed to the peer that answered, who may not be the one being pursued.
type sourceError struct {
	error

	source claim
}

// conclude holds a pursuit's failure against whoever caused it. Or an attacker, by answering in an
// honest peer's place, could have that peer rested and dismissed.
func (s *Syncer) conclude(lead claim, err error) {
	s.claims.conclude(lead.peer)
	if err == nil {
		s.claims.forgive(lead.origin)
		return
	}
	s.log.Debug("gave up on a peer's chain", "peer", lead.peer, "why", err)
	if failure, ok := errors.AsType[sourceError](err); ok && failure.source.peer != lead.peer {
		lead = failure.source
	}
	s.penalize(lead)
}

func (s *Syncer) penalize(c claim) {
	if s.claims.penalize(c.origin) >= failuresMax {
		s.config.Host.Dismiss(c.peer)
	}
}

// route returns the way to a peer's head, or nil if there is none at present.
func (s *Syncer) route(view *driver.View, lead claim) func(context.Context, *pursuit) error {
	restartAbove := func(height uint64) func(context.Context, *pursuit) error {
		if s.conflict.Load() != nil {
			return nil
		}
		return func(ctx context.Context, p *pursuit) (err error) {
			p.restarted, err = s.restartAbove(ctx, lead, height)
			return err
		}
	}
	switch {
	case s.needsTrustedCheckpoint():
		return restartAbove(view.Finalized.Header.Height)
	case lead.status.FinalizedHeight > view.TopHeight+checkpointGap:
		return restartAbove(view.TopHeight + checkpointGap)
	case lead.status.OldestHeight <= view.Finalized.Header.Height+1:
		return func(ctx context.Context, _ *pursuit) error { return s.follow(ctx, lead) }
	case s.stranded():
		return restartAbove(view.TopHeight)
	default:
		return nil // It says that it has pruned what we need, but others may yet bring that.
	}
}

// stranded reports whether no block has come, from anyone, for as long as the node's patience lasts.
func (s *Syncer) stranded() bool {
	s.growth.Lock()
	defer s.growth.Unlock()
	if top := s.config.Driver.View().TopHeight; top != s.growth.height {
		s.growth.height, s.growth.at = top, time.Now()
	}
	return time.Since(s.growth.at) > patienceSlots*s.slot
}

func (s *Syncer) isAhead(view *driver.View, status *peers.Status) bool {
	if s.needsTrustedCheckpoint() {
		return status.FinalizedHeight >= s.config.Trusted.Closing.Final().Height
	}
	switch order := status.HeadPosition.Compare(view.Head.Position); {
	case status.HeadHeight <= view.Finalized.Header.Height || s.config.Store.Link(status.Head) != nil:
		return false
	case view.Syncing.IsZero() && status.HeadHeight == view.TopHeight+1:
		return false // Gossip is bringing that block.
	default:
		// After a cut, the chain that wins is not always the longer.
		heavier := core.Weight(status.HeadHeight, status.OpenerRank) > core.Weight(view.Head.Height, view.OpenerRank)
		return order > 0 || order == 0 && heavier
	}
}

// verifiedCount grows by one with each block on top of the chain, and each era proof, that is verified.
func (s *Syncer) verifiedCount() uint64 {
	return s.config.Driver.View().TopHeight + s.erasVerified.Load()
}

func (s *Syncer) newPatience() patience { return newPatience(time.Now(), s.slot, s.verifiedCount()) }
