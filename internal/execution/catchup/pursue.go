package catchup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// shortGapMax blocks are too few to be worth a line in the log, or a short cut in checking them.
	shortGapMax = 16
	// A walk starts with few headers, since most forks are shallow.
	firstWalkStep = 64
	// walkStepsMax bounds the memory of a walk from a claimed work block at some 3 MB. It is four years of
	// blocks. A walk from a finalized block has no limit, since its hash proves that it ends at genesis.
	walkStepsMax = 1 << 26
	// A node that has a terminal block fetches a rival unasked only if it needs no more than these.
	// A dearer one waits until a proposer builds on it.
	rivalBlocksMax    = headers.SegmentMax
	rivalTransfersMax = 4 * ledger.TransfersMax
)

var (
	errTooFar    = errors.New("the block is too far from any that this node holds")
	errOvertaken = errors.New("the head has more work")
	errCrowded   = errors.New("a better chain is being fetched")
	errDearRival = errors.New("it is a rival terminal block on a long fork, and no proposer has built on it")
	errUnsigned  = errors.New("it is a payload, and nothing shows that validators have signed it")
)

// datedAhead ends the pursuit of a valid chain whose newest blocks are not due by this node's clock.
type datedAhead struct{ chain *headers.Chain }

func (d *datedAhead) Error() string {
	return fmt.Sprintf("block %s is dated ahead of this node's clock", d.chain.Claimed().Ref())
}

// A lead is a block that may be worth having, with its ancestors. It must be a work block: a payload
// costs nothing to make, so those are taken only from the consensus layer, or under a finalized one.
type lead struct {
	// The height is a claim, or zero. It only sizes the first request.
	ledger.Ref
	// claimant is the peer that named it. It is empty if the consensus layer or the settings did.
	claimant p2p.PeerID
}

// pursue proves a lead's headers, and then imports as much of its chain as is worth having.
func (s *Syncer) pursue(ctx context.Context, l lead) error {
	if s.chain.Has(l.Hash) {
		return s.chain.Reconsider(l.Hash)
	}
	b := s.arbiter.enter()
	defer s.arbiter.leave(b)
	proved, err := s.prove(ctx, l, b)
	if err != nil {
		return err
	}
	if proved.Blocks() > 0 {
		err = s.fetchIfWorthwhile(ctx, l, b, proved)
	}
	if proved.Claimed().TimeMs > s.chain.DueMs() && (err == nil || errors.Is(err, errOvertaken)) {
		return &datedAhead{proved}
	}
	return err
}

// prove walks a lead's headers.
func (s *Syncer) prove(ctx context.Context, l lead, b *bid) (*headers.Chain, error) {
	// A peer's invention is put only to those that name it, or it would use up our welcome at the rest.
	namers := func(p *peers.Peer) bool { return p.ID == l.claimant || p.Names(l.Hash) }
	h := hint{peer: l.claimant, likely: namers, only: l.claimant != ""}
	first := span{Newest: l.Hash, Count: firstWalkStep}
	if tip := s.chain.Status().Tip.Height; l.Height > 0 && l.Height < tip+shortGapMax/2 {
		first.Count = shortGapMax
	}
	batch, err := s.timedHeaders(ctx, b, h, first)
	if err != nil {
		return nil, err
	}
	claimed := &batch[0]
	switch {
	case claimed.Kind != ledger.KindWork && l.claimant == "":
		return nil, errUnsigned
	case claimed.Kind != ledger.KindWork:
		return nil, fmt.Errorf("%w: %s is no work block", headers.ErrInvalid, claimed.Ref())
	case !s.chain.Contends(claimed):
		return nil, errOvertaken
	}
	s.arbiter.update(func() { b.work = s.chain.Rule().Counted(claimed.TotalWork) })
	return s.walk(ctx, batch, s.chain.DueMs(), func(w *headers.Walk) ([]ledger.Header, error) {
		if w.Steps() >= walkStepsMax {
			return nil, fmt.Errorf("%w: its chain is still unknown after %d headers", errTooFar, w.Steps())
		}
		if err := s.awaitWalk(ctx, b, w); err != nil {
			return nil, err
		}
		h := holders(w.Oldest())
		h.peer = l.claimant
		return s.timedHeaders(ctx, b, h, s.nextHeaders(w))
	})
}

func (s *Syncer) timedHeaders(ctx context.Context, b *bid, h hint, wanted span) ([]ledger.Header, error) {
	s.arbiter.update(func() { b.askedAt = time.Now() })
	defer s.arbiter.update(func() {
		b.waited, b.askedAt, b.heardAt = b.waited+time.Since(b.askedAt), time.Time{}, time.Now()
	})
	return s.fetchHeaders(ctx, h, wanted)
}

// nextHeaders asks for enough to reach the tip's height and a little more, or for twice as many as before.
func (s *Syncer) nextHeaders(w *headers.Walk) span {
	oldest := w.Oldest()
	gap := oldest.Height - min(oldest.Height, s.chain.Status().Tip.Height)
	return span{Newest: oldest.Parent, Count: uint32(min(max(min(gap, headersMax)+shortGapMax, w.Steps()), headersMax))}
}

// awaitWalk returns once a walk may ask for more. One that has hardly begun gives up instead of waiting.
func (s *Syncer) awaitWalk(ctx context.Context, b *bid, w *headers.Walk) error {
	long := w.Steps() > headersMax || w.Oldest().Height > s.chain.Status().Tip.Height+headersMax
	s.arbiter.update(func() { b.longWalk, b.hashes = long, w.Hashes() })
	if !long {
		return nil
	}
	return s.arbiter.await(ctx, func(ts turns, now time.Time) turn {
		t := ts.toWalk(b, now)
		if t == wait && w.Steps() <= firstWalkStep {
			return giveUp
		}
		return t
	})
}

// walk checks a batch of headers, newest first, and those that more brings, down to a block that is held.
func (s *Syncer) walk(
	ctx context.Context, batch []ledger.Header, dueMs uint64, more func(*headers.Walk) ([]ledger.Header, error),
) (*headers.Chain, error) {
	terms := headers.Terms{BlockTimeMs: s.chain.Genesis().BlockTimeMs, Rule: s.chain.Rule(), DueMs: dueMs}
	floor := s.chain.Status().Floor
	w, err := headers.Begin(&batch[0], terms)
	for batch = batch[1:]; err == nil; batch = batch[1:] {
		oldest := w.Oldest()
		if err := s.awaitArrival(ctx, w); err != nil {
			return nil, err
		}
		if parent, held := s.chain.Header(oldest.Parent); held {
			return w.Join(&parent)
		}
		if oldest.Height <= floor+1 {
			return nil, fmt.Errorf("%w: its chain is still unknown at height %d", errTooFar, oldest.Height)
		}
		if len(batch) == 0 {
			if batch, err = more(w); err != nil {
				return nil, err
			}
		}
		err = w.Step(&batch[0])
	}
	return nil, err
}

// awaitArrival holds a walk that has met the tip of a chain which is coming in. It then has little left to do.
func (s *Syncer) awaitArrival(ctx context.Context, w *headers.Walk) error {
	return s.arbiter.await(ctx, func(ts turns, now time.Time) turn {
		if w.Steps() <= headersMax && ts.arriving(w.Oldest().Parent, now) {
			return wait
		}
		return proceed
	})
}

// fetchIfWorthwhile judges a chain by its tip, which is lower than was claimed if some blocks are not due.
func (s *Syncer) fetchIfWorthwhile(ctx context.Context, l lead, b *bid, proved *headers.Chain) error {
	tip, worth := proved.Tip(), s.chain.Contends
	dear := proved.Blocks() > rivalBlocksMax || proved.Transfers() > rivalTransfersMax
	switch {
	case !worth(tip):
		return errOvertaken
	case dear && l.claimant != "" && s.chain.Status().Phase != handoff.PhaseWork:
		return errDearRival
	case s.outweighsHead(tip) && !s.chain.Rule().Terminal(tip):
		worth = s.outweighsHead // Whoever withholds it holds up this node only until it has a better one.
	}
	// A terminal block is counted now, since its ancestors are stored even if it is then withheld.
	s.chain.CountRival(tip)
	s.arbiter.update(func() { b.chain, b.work = proved, s.chain.Rule().Counted(tip.TotalWork) })
	s.wake()

	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		cancel(s.arbiter.await(ctx, func(ts turns, now time.Time) turn {
			if ts.toFetch(b, now) == giveUp {
				return giveUp
			}
			if !worth(tip) && !s.chain.Has(tip.Hash()) {
				cancel(errOvertaken)
			}
			return wait
		}))
	})
	err := s.download(ctx, download{chain: proved, bid: b, claimant: l.claimant})
	if errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

func (s *Syncer) outweighsHead(header *ledger.Header) bool {
	rule := s.chain.Rule()
	return rule.Counted(header.TotalWork) > rule.Counted(s.chain.Head().TotalWork)
}

// reach imports a finalized block and its ancestors. They are known to be needed, so they wait for no turn.
func (s *Syncer) reach(ctx context.Context, final *ledger.Header) error {
	proved, err := s.walk(ctx, []ledger.Header{*final}, math.MaxUint64, func(w *headers.Walk) ([]ledger.Header, error) {
		return s.fetchHeaders(ctx, holders(w.Oldest()), s.nextHeaders(w))
	})
	if err != nil {
		return err
	}
	if *proved.Tip() != *final {
		return fmt.Errorf("block %s descends from one past a terminal block: %w", final.Ref(), blocktree.ErrWrongSide)
	}
	return s.download(ctx, download{chain: proved, final: proved.Blocks() > shortGapMax})
}
