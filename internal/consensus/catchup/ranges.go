package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// Ranges in flight hide the round trips of a long link behind the checking of earlier ones. On a
	// narrow link they only share it, so there are no more than arrive within half of their timeout.
	rangesInFlightMin = 2
	rangesInFlightMax = 8
	// rangeBytes is the size aimed at for one answer, and rangeFirst the count before any size is known.
	// A new stream carries 256 KiB in its first round trip, and twice that in the next. On a long link a
	// larger answer would take so many that the link would pass for a narrow one.
	rangeBytes = 512 << 10
	rangeFirst = 12
	// refetchedMax is how many blocks are worth fetching twice, rather than a round trip to find a fork more exactly.
	refetchedMax = 8
)

var errUnconnected = errors.New("the peer's chain leaves ours further back")

// follow fetches a peer's head chain, from wherever it leaves ours.
func (s *Syncer) follow(ctx context.Context, lead claim) (err error) {
	view := s.config.Driver.View()
	lowest := view.Finalized.Header.Height + 1
	highest := max(min(view.TopHeight+1, lead.status.HeadHeight), lowest)
	// No chain has more blocks than there have been turns.
	goal := min(lead.status.HeadHeight, uint64(s.config.Slots.TurnAt(s.config.Clock.NowMs())))
	pull := func(from uint64) error {
		s.progress.begin("beacon blocks", from-1, max(from, goal))
		pull := rangePull{Syncer: s, lead: lead, next: from, size: rangeFirst, inFlight: rangesInFlightMin}
		return pull.run(ctx)
	}
	// If we lack the landmark, the chains part near the finalized block, and two round trips would only show that.
	landmark := lead.status.Landmark
	if !landmark.IsZero() && lead.status.FinalizedHeight+core.LandmarkDistance < highest && s.config.Store.Link(landmark) == nil {
		highest = lowest
	}
	if err = pull(highest); errors.Is(err, errUnconnected) && lowest < highest {
		if lowest, err = s.findFork(ctx, lead, lowest, highest); err == nil {
			err = pull(lowest)
		}
	}
	if err == nil && s.config.Store.Link(lead.status.Head) == nil && s.config.Driver.View().TopHeight <= view.TopHeight {
		return errLacks // Others served those heights, but the head that it named is not among them.
	}
	return err
}

// findFork returns about the greatest height, between two, at which a peer's block has a parent that is stored.
//
// A pursuit can be cut short, so the next one must find what it had stored: starting from the finalized block
// each time, a long rival chain would never be had. The first look is low, since a cut forks there.
func (s *Syncer) findFork(ctx context.Context, lead claim, connected, unconnected uint64) (uint64, error) {
	for height := connected + refetchedMax; unconnected-connected > refetchedMax; height = (connected + unconnected) / 2 {
		ask := func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (peers.Run, error) {
			return s.exchange.Range(ctx, peer, height, 1, arrived)
		}
		switch got := hedge(ctx, []p2p.PeerID{lead.peer}, s.slot, timeoutFor(s.slot), ask); {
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

// rangePull is one pass up a peer's chain.
type rangePull struct {
	*Syncer

	lead     claim
	next     uint64 // The first height not yet imported.
	size     int    // Blocks to ask for at once.
	inFlight int    // Ranges to ask for at once.
	// shunned have let this pass down, and are not asked again.
	shunned []p2p.PeerID
	// doubted have sent what could not be taken. The lead is asked next: if it does better they were at
	// fault, and if not it is our chain that differs.
	doubted []claim
}

// An order is a range on its way.
type order struct {
	count   int
	first   p2p.PeerID
	answers chan answer[peers.Run]
	took    time.Duration // Set before the answer is sent.
}

func (p *rangePull) run(ctx context.Context) error {
	for p.next <= p.lead.status.HeadHeight {
		if err := p.pipeline(ctx); err != nil {
			return err
		}
	}
	return nil
}

// pipeline imports ranges in order while later ones are on their way. It returns early after a
// short answer, since the ranges behind that one leave a gap.
func (p *rangePull) pipeline(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var queue []*order
	for unordered, last := p.next, p.lead.status.HeadHeight; p.next <= last; queue = queue[1:] {
		for len(queue) < p.inFlight && unordered <= last {
			count := min(uint64(p.size), last-unordered+1)
			queue = append(queue, p.order(ctx, &tasks, unordered, int(count)))
			unordered += count
		}
		got := <-queue[0].answers
		if got.err != nil {
			return got.err
		}
		if queue[0].took < timeoutFor(p.slot)/2 {
			p.inFlight = min(p.inFlight+1, rangesInFlightMax)
		} else {
			p.inFlight = max(p.inFlight-1, rangesInFlightMin)
		}
		if got.from != queue[0].first {
			p.shunned = append(p.shunned, queue[0].first)
		}
		source := p.claims.find(got.from)
		taken, err := p.take(ctx, got.from, got.value)
		if err != nil && got.from != p.lead.peer && ctx.Err() == nil {
			p.shunned, p.doubted = append(p.shunned, got.from), append(p.doubted, source)
			return nil
		} else if err != nil {
			return err
		}
		for _, c := range p.doubted {
			p.penalize(c)
		}
		p.doubted = nil
		p.next = taken.lastHeight + 1
		p.size = min(max(taken.count*rangeBytes/taken.bytes, 1), peers.RangeMax)
		p.progress.advance(p.log, taken.lastHeight)
		if taken.count < queue[0].count {
			if !taken.full() && got.from == p.lead.peer {
				return errLacks
			} else if !taken.full() {
				p.shunned = append(p.shunned, got.from)
			}
			return nil
		}
	}
	return nil
}

// sources lists whom to ask for a range: two of those that must have the lead's blocks at those
// heights, then the lead, then anyone with blocks that high, in case the lead is only stalling.
func (p *rangePull) sources(from uint64, count int) (order []p2p.PeerID) {
	able := p.claims.list(func(c claim) bool {
		return c.status.OldestHeight <= from && from <= c.status.HeadHeight && !slices.Contains(p.shunned, c.peer)
	})
	add := func(peer p2p.PeerID) {
		if !slices.Contains(order, peer) {
			order = append(order, peer)
		}
	}
	if len(p.doubted) > 0 {
		add(p.lead.peer)
	}
	for _, c := range able {
		if len(order) < 2 && (c.status.FinalizedHeight >= from+uint64(count)-1 || c.status.Head == p.lead.status.Head) {
			add(c.peer)
		}
	}
	add(p.lead.peer)
	for _, c := range able {
		add(c.peer)
	}
	return order
}

func (p *rangePull) order(ctx context.Context, tasks *sync.WaitGroup, from uint64, count int) *order {
	sources := p.sources(from, count)
	o := &order{count: count, first: sources[0], answers: make(chan answer[peers.Run], 1)}
	tasks.Go(func() {
		began := time.Now()
		got := hedge(ctx, sources, p.slot, timeoutFor(p.slot), func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (peers.Run, error) {
			run, err := p.exchange.Range(ctx, peer, from, count, arrived)
			if err == nil && len(run.Blocks) == 0 {
				err = errLacks
			}
			return run, err
		})
		o.took = time.Since(began)
		o.answers <- got
	})
	return o
}

// A storedRun describes an answer all of whose blocks are in the store, and so have been verified.
// It is measured on the store's copies.
type storedRun struct {
	lastHeight   uint64
	count, bytes int
}

// full reports whether the run is so large that an honest peer may have cut it short.
func (r storedRun) full() bool { return r.bytes >= peers.AnswerBytesEnough }

// take imports one answer.
func (p *rangePull) take(ctx context.Context, from p2p.PeerID, run peers.Run) (storedRun, error) {
	first := &run.Blocks[0].Header
	if first.Height > p.config.Store.FinalizedHeight()+1 && p.config.Store.Link(first.Parent) == nil {
		return storedRun{}, errUnconnected
	}
	if run.Finalization != nil && !isNews(p.config.Driver.View(), run.Finalization.Statement) {
		run.Finalization = nil
	}
	if err := p.config.Driver.Import(ctx, run.Blocks, run.Finalization); err != nil {
		p.blame(from, err)
		return storedRun{}, err
	}
	var taken storedRun
	for _, block := range run.Blocks {
		link := p.config.Store.Link(block.Header.Hash())
		if link == nil {
			return storedRun{}, fmt.Errorf("block %s was not accepted", block.Header.Ref())
		}
		// A block that was held already is not verified again, but its header fixes its size.
		if wire.MustSize(block) != int(link.Bytes) {
			err := fmt.Errorf("%w: it sent block %s with another body", p2p.ErrMisbehaved, block.Header.Ref())
			p.blame(from, err)
			return storedRun{}, err
		}
		taken = storedRun{lastHeight: link.Header.Height, count: taken.count + 1, bytes: taken.bytes + int(link.Bytes)}
	}
	return taken, nil
}
