package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var errUnconnected = errors.New("the peer's chain leaves ours further back")

// follow fetches a peer's head chain, from wherever it leaves ours.
func (s *Syncer) follow(ctx context.Context, pursuit *planner.Pursuit) (err error) {
	lead, view := pursuit.Lead, s.view()
	p, done := s.plan()
	lowest, highest := p.ForkSpan(view, lead.Status)
	done()
	// No chain has more blocks than there have been turns.
	goal := min(lead.Status.HeadHeight, uint64(s.config.Slots.TurnAt(s.config.Clock.NowMs())))
	var pull *planner.Pull
	pullFrom := func(from uint64, leadOnly bool) (err error) {
		s.progress.begin("beacon blocks", from-1, max(from, goal))
		pull = planner.NewPull(lead, from)
		if pull.LeadOnly = leadOnly; pursuit.Cramped {
			pull.Narrow()
		}
		for err == nil && !pull.Done() {
			err = s.pipeline(ctx, pull)
		}
		return err
	}
	pullFromFork := func(below uint64, leadOnly bool) (err error) {
		if lowest, err = s.findFork(ctx, lead, lowest, below); err != nil {
			return err
		}
		return pullFrom(lowest, leadOnly)
	}
	if err = pullFrom(highest, false); errors.Is(err, errUnconnected) && lowest < highest {
		err = pullFromFork(highest, false)
	}
	// Others may have answered with a chain that connects and is not the lead's, such as our own. That is not its fault.
	missed := func() bool { return err == nil && s.config.Store.Link(lead.Status.Head) == nil }
	if reached, helped := pull.Helped(); helped && (missed() || errors.Is(err, errUnconnected)) {
		err = pullFromFork(reached, true)
	}
	if missed() && s.config.Driver.View().TopHeight <= view.TopHeight {
		return planner.ErrLacks // Those heights were served, but the head that it named is not among them.
	}
	return err
}

// findFork returns about the greatest height, between two, at which a peer's block has a parent that is stored.
//
// A pursuit can be cut short, so the next one must find what it had stored: starting from the finalized block
// each time, a long rival chain would never be had. The first look is low, since a cut forks there.
func (s *Syncer) findFork(ctx context.Context, lead planner.Claim, connected, unconnected uint64) (uint64, error) {
	const slack = planner.RefetchedMax
	for height := connected + slack; unconnected-connected > slack; height = (connected + unconnected) / 2 {
		ask := func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (peers.Run, error) {
			return s.exchange.Range(ctx, peer, height, 1, arrived)
		}
		switch got := hedgeWhileBusy(ctx, []p2p.PeerID{lead.Peer}, s.slot, timeoutFor(s.slot), ask); {
		case got.err != nil:
			return 0, got.err
		case len(got.value.Blocks) > 0 && s.config.Store.Link(got.value.Blocks[0].Header.Parent) != nil:
			connected = height
		default:
			unconnected = height
		}
	}
	return connected, nil
}

// pipeline fetches and imports ranges until the pull is done, or the orders in flight no longer stand.
func (s *Syncer) pipeline(ctx context.Context, pull *planner.Pull) (err error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var queue []chan answer[peers.Run]
	for stand := true; stand && !pull.Done(); queue = queue[1:] {
		p, done := s.plan()
		for _, order := range p.Orders(pull) {
			answered := make(chan answer[peers.Run], 1)
			queue = append(queue, answered)
			tasks.Go(func() { answered <- s.askRange(ctx, order) })
		}
		done()
		got := <-queue[0]
		if got.err != nil {
			return got.err
		}
		taken := planner.Taken{Source: s.claim(got.from), Slow: got.took >= timeoutFor(s.slot)/2}
		if taken.Err = s.take(ctx, got.value, &taken); taken.Err == nil {
			s.progress.advance(s.log, taken.LastHeight)
		} else if s.blame(got.from, taken.Err); ctx.Err() != nil {
			return taken.Err
		}
		p, done = s.plan()
		stand, err = p.Took(pull, taken)
		reached := p.Reached()
		done()
		s.config.Driver.Pursued(ctx, reached)
	}
	return err
}

func (s *Syncer) askRange(ctx context.Context, order planner.Order) answer[peers.Run] {
	ask := func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (peers.Run, error) {
		return nonEmpty(s.exchange.Range(ctx, peer, order.From, order.Count, arrived))
	}
	return hedgeWhileBusy(ctx, order.Sources, s.slot, s.unracedFor(order.Alone), ask)
}

func nonEmpty(run peers.Run, err error) (peers.Run, error) {
	if err == nil && len(run.Blocks) == 0 {
		err = planner.ErrLacks
	}
	return run, err
}

// take imports one answer, and measures it.
func (s *Syncer) take(ctx context.Context, run peers.Run, taken *planner.Taken) error {
	first := &run.Blocks[0].Header
	if first.Height > s.config.Store.FinalizedHeight()+1 && s.config.Store.Link(first.Parent) == nil {
		return errUnconnected
	}
	if run.Finalization != nil && !isNews(s.config.Driver.View(), run.Finalization.Statement) {
		run.Finalization = nil
	}
	if err := s.config.Driver.Import(ctx, run.Blocks, run.Finalization); err != nil {
		return err
	}
	for _, block := range run.Blocks {
		link := s.config.Store.Link(block.Header.Hash())
		if link == nil {
			return fmt.Errorf("block %s was not accepted", block.Header.Ref())
		}
		// A block that was held already is not verified again, but its header fixes its size.
		if wire.MustSize(block) != int(link.Bytes) {
			return fmt.Errorf("%w: it sent block %s with another body", p2p.ErrMisbehaved, block.Header.Ref())
		}
		taken.Last, taken.LastHeight = link.Header.Hash(), link.Header.Height
		taken.Count, taken.Bytes = taken.Count+1, taken.Bytes+int(link.Bytes)
	}
	return nil
}
