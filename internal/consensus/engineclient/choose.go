package engineclient

import (
	"cmp"
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// sentChoice is what the engine was last told.
type sentChoice struct {
	engineapi.ForkChoice
	at time.Time
	// finality is the newest that was due at finalizedHeight. It is repeated in every choice.
	finality        *engineapi.Finality
	finalizedHeight uint64
	// erasSent is the era after the last whose proof was sent.
	erasSent beacon.Era
}

// Choose replaces the fork choice that the engine is to be brought to.
func (f *Client) Choose(choice Choice) {
	head := f.config.Store.Link(choice.Head)
	f.mu.Lock()
	defer f.mu.Unlock()
	if choice == f.choice {
		return
	}
	f.choice = choice
	if !f.verdicts.Contains(choice.Head) {
		f.aim(choice.Head, head)
	}
	wake(f.wakeChooser)
}

func (f *Client) runChooser(ctx context.Context) {
	for ctx.Err() == nil {
		if err := f.choose(ctx, false); err != nil {
			sleep(ctx, nil, retryPause)
		} else {
			sleep(ctx, f.wakeChooser, refreshEvery/2)
		}
	}
}

// choose sends the fork choice if it is news, if a refresh is due, or if the caller insists.
func (f *Client) choose(ctx context.Context, insist bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	f.choosing <- struct{}{}
	defer func() { <-f.choosing }()
	_ = f.agree(ctx) // A mismatch shapes the choice, and a failure will be met again below.

	next, head, ready := f.compose(insist)
	if !ready || !insist && next == f.sent.ForkChoice && !f.refreshDue() {
		return nil
	}
	status, err := f.config.Engine.ForkChoiceUpdated(ctx, next)
	if err != nil {
		return f.failed(err)
	}
	f.sent.ForkChoice, f.sent.at = next, time.Now()
	f.note(status, head)
	return f.sendEras(ctx, status)
}

// refreshDue is false while payloads are on their way. They may be on a deep fork, and naming
// the old head between two of them would make the engine undo the whole fork and do it again.
func (f *Client) refreshDue() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.sent.at) >= refreshEvery && !f.busy()
}

// compose turns the driver's choice into the engine's terms, and names the beacon block whose
// payload is the head, unless that is the one sent before.
//
// While payloads are on their way to the engine it is told of no head or finality beyond them: it
// would take itself to be syncing, and ask its own peers for blocks that are about to arrive.
func (f *Client) compose(insist bool) (next engineapi.ForkChoice, head wire.Hash, ready bool) {
	f.mu.Lock()
	choice, engine, busy := f.choice, f.engine, f.busy()
	f.mu.Unlock()
	next = engineapi.ForkChoice{LeaseUntilMs: choice.LeaseUntilMs, EmptySlot: choice.EmptySlot, Halt: choice.Halt}
	next.ClockBehind = choice.ClockBehind
	if engine.finalized == 0 {
		next.Certified = f.certified(choice.Certified)
	}
	first := f.sent.at.IsZero()
	switch {
	case choice.Head.IsZero() || first && busy && !insist && choice.Halt == "":
		return next, head, false
	case !engine.agreed || choice.Halt != "":
		next.Head, next.LeaseUntilMs = f.sent.Head, 0
		return next, head, choice.Halt != "" || engine.disagrees() && !first
	}

	link := f.config.Store.Link(choice.Head)
	if link != nil && link.Payload() != nil && busy && !insist && !f.verdicts.Contains(choice.Head) {
		next.Head, next.LeaseUntilMs = f.sent.Head, min(f.sent.LeaseUntilMs, choice.LeaseUntilMs)
	} else if link != nil {
		next.Head, head = link.Header.Payload, choice.Head
	}
	if busy {
		choice.FinalizedHeight = min(choice.FinalizedHeight, engine.executed)
	}
	if choice.FinalizedHeight > f.sent.finalizedHeight {
		f.sent.finalizedHeight = choice.FinalizedHeight
		f.sent.finality = cmp.Or(f.finalityUpTo(choice.FinalizedHeight), f.sent.finality)
	}
	next.Finality = f.sent.finality
	return next, head, true
}

func (f *Client) certified(block wire.Hash) engineapi.Certified {
	if !block.IsZero() {
		if link := f.config.Store.Link(block); link != nil && link.Payload() != nil {
			return engineapi.Certified{Parent: link.Payload().Parent, TotalWork: link.Payload().TotalWork}
		}
	}
	return engineapi.Certified{}
}

func (f *Client) finalityUpTo(height uint64) *engineapi.Finality {
	proof := f.config.Store.FinalityUpTo(height)
	if proof == nil {
		return nil
	}
	link := f.config.Store.Link(proof.Final().Hash())
	if link == nil || link.Payload() == nil {
		return nil
	}
	return &engineapi.Finality{Header: *link.Payload(), Proof: wire.MustMarshal(proof)}
}

// note records where the engine stands. If it could not take the head, it must be sent the payloads up to that.
func (f *Client) note(status engineapi.ForkChoiceStatus, head wire.Hash) {
	link := f.config.Store.Link(head)
	if known, ok := f.verdicts.Peek(head); ok && known.Outcome == Valid && status.Verdict != engineapi.Valid {
		f.lostTrack()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.engine.head, f.engine.finalized = status.Head.Hash, status.Finalized.Height
	if status.Verdict != engineapi.Valid && !f.verdicts.Contains(head) {
		f.aim(head, link)
	}
}

// sendEras hands over a few of the era proofs that the engine lacks. The rest follow with later choices.
func (f *Client) sendEras(ctx context.Context, status engineapi.ForkChoiceStatus) error {
	const erasAtOnce = 16
	from := beacon.Era(status.Eras)
	// After a trusted checkpoint this store lacks the early eras, so the engine's gap never closes.
	if first := f.config.Store.Eras(from, 1); len(first) > 0 && first[0].Closing.Era() != from && status.Finalized.Height > 0 {
		from = max(from, f.sent.erasSent)
	}
	for _, era := range f.config.Store.Eras(from, erasAtOnce) {
		if err := f.config.Engine.AddEra(ctx, uint64(era.Closing.Era()), wire.MustMarshal(era)); err != nil {
			return f.failed(err)
		}
		f.sent.erasSent = era.Next.Era
	}
	return nil
}
