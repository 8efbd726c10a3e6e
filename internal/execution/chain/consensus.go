package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// The consensus layer gives no lease that is longer than both of these.
	leaseMaxMs    = 4000
	leaseSlotsMax = 2
	// clockBehindFor is how long the consensus layer's word on that is kept, in case its process then stops.
	// It outlasts the pause between two fork choices.
	clockBehindFor = 5 * time.Second
)

// Choose moves finality and the head, and renews the lease. It returns a [blocktree.Refusal] for a head that
// is ruled out, and [blocktree.ErrUnknownParent] or [blocktree.ErrNoHistory] if blocks must be fetched first.
// A head below the finalized block, from a consensus layer that is catching up, is no error and moves nothing.
func (c *Chain) Choose(ctx context.Context, choice engineapi.ForkChoice) error {
	c.publisher.ChoiceCame(choice.SupersededMs)
	return c.inTurn(func() error {
		if err := ctx.Err(); err != nil {
			return err // The caller gave up while this waited, and may have sent a newer choice.
		}
		c.tree.Wanted = choice.Wanted
		c.detours.noteStall(&choice, c.config.Clock.Read())
		adopted, err := c.choose(choice)
		if !adopted {
			choice.LeaseUntilMs = 0
		}
		if choice.Halt != "" {
			c.rememberHalt()
		}
		c.publisher.ChoiceTaken(choice.SupersededMs)
		c.publisher.Signal(func(s *query.Signals) {
			s.Lease, s.Halt, s.Returning, s.Restarted = c.leaseUntil(choice.LeaseUntilMs), choice.Halt, choice.Returning, choice.Restarted
			if s.IntoStall = (clock.Lease{}); choice.LeaseUntilMs != 0 && choice.InTouchUntilMs != 0 && s.Lease != (clock.Lease{}) {
				s.IntoStall = c.leaseUntil(choice.InTouchUntilMs)
			}
			s.EmptySlot, s.Stalled, s.ClockBehind = choice.EmptySlot, choice.Stalled, clock.Lease{}
			s.Heard = c.config.Clock.Read().Lease(time.Duration(c.longestLeaseMs()) * time.Millisecond)
			if choice.ClockBehind {
				s.ClockBehind = c.config.Clock.Read().Lease(clockBehindFor)
			}
		})
		return err
	})
}

func (c *Chain) longestLeaseMs() uint64 { return max(leaseMaxMs, leaseSlotsMax*c.tree.SlotMs) }

// leaseUntil turns the end of a lease, which crosses the engine API as a time of day so that a call
// which was delayed gains nothing, into a span on the monotonic clock.
func (c *Chain) leaseUntil(untilMs uint64) clock.Lease {
	now, longestMs := c.config.Clock.Read(), c.longestLeaseMs()
	// A choice that a pause has held up looks new again if the clock was put back meanwhile. The consensus layer
	// gives no lease so soon after a jump, so one that comes then was given before it.
	if c.jumps.Jump(now) != 0 {
		c.jumpedAt = now.Mono
	}
	if !c.jumpedAt.IsZero() && now.Mono.Sub(c.jumpedAt) < clock.Tolerance {
		return clock.Lease{}
	}
	leftMs := untilMs - min(untilMs, now.WallMs())
	if leftMs > longestMs+uint64(clock.Tolerance.Milliseconds()) {
		return clock.Lease{} // The clock has been set back since it was given.
	}
	return now.Lease(time.Duration(min(leftMs, longestMs)) * time.Millisecond)
}

func (c *Chain) choose(choice engineapi.ForkChoice) (adopted bool, err error) {
	if err := c.noteCertified(choice); err != nil {
		return false, err
	}
	// Finality goes first, so that no head can be adopted against it.
	if choice.Finality != nil {
		if err := c.adoptFinality(choice.Finality); err != nil {
			return false, err
		}
	}
	// A consensus layer that has restarted may have forgotten the finality that is being fetched.
	if c.tree.Target != nil {
		if err := c.adoptFinality(c.tree.Target); err != nil {
			return false, err
		}
	}
	head, err := c.chosenHead(choice)
	if head == nil {
		return false, err
	}
	if head.Validated && (c.tree.LeavesWanted(head) || head.Hash == c.tree.Head.Hash && c.awaitsWanted()) {
		if head.Hash != c.tree.Head.Hash {
			if _, _, err := c.reorgPath(head); err != nil {
				return false, err
			}
			c.setHead(head)
		}
		return true, nil
	}
	if err := c.reorgTo(head, true); err != nil {
		if blocktree.IsRefusal(err) {
			return false, errors.Join(err, c.reorgTo(c.tree.Head, true))
		}
		return false, err
	}
	return true, nil
}

// chosenHead returns nil if the head should stay where it is.
func (c *Chain) chosenHead(choice engineapi.ForkChoice) (*archive.Record, error) {
	if choice.Head.IsZero() {
		return c.tree.HeadWithoutPayload(), nil
	}
	record, err := c.lookUp(choice.Head)
	switch {
	case err != nil:
		return nil, err
	case record.Header.Kind == ledger.KindWork && !c.tree.Rule.Terminal(&record.Header):
		return nil, &blocktree.Refusal{Block: record.Ref(), Kind: blocktree.ErrWrongSide, Cause: handoff.ErrNotTerminal}
	case record.Header.Height < c.tree.Floor() && c.archive.IsCanonical(record):
		return nil, nil
	}
	return record, c.checkPlan(record)
}

// lookUp returns a stored block that consensus has named, or why there is none.
func (c *Chain) lookUp(hash wire.Hash) (*archive.Record, error) {
	if refusal, found := c.refused.Get(hash); found {
		return nil, refusal
	}
	record := c.archive.Record(hash)
	if record == nil {
		c.want(hash)
		return nil, fmt.Errorf("%w: block %s has not arrived", blocktree.ErrUnknownParent, hash.Short())
	}
	return record, nil
}

// adoptFinality makes a payload final, or else the target of catching up. If the payload is one
// that this node refuses, the node and the network disagree on the rules, and it stops serving.
func (c *Chain) adoptFinality(finality *ledger.Finality) error {
	err := c.finalize(finality)
	if c.ExcusesFinal(err) {
		err = fmt.Errorf("%w: a snapshot must take it past block %d", blocktree.ErrNoHistory, c.excusedHeight.Load())
	}
	switch {
	case blocktree.IsRefusal(err):
		c.tree.Target = nil
		c.publish()
		c.Halt(fmt.Sprintf("%s: %s (%v)", readiness.RefusesFinal, finality.Header.Ref(), err))
	case (errors.Is(err, blocktree.ErrUnknownParent) || errors.Is(err, blocktree.ErrNoHistory)) &&
		(c.tree.Target == nil || c.tree.Target.Header.Height < finality.Header.Height):
		c.tree.Target = finality
		c.publish()
	}
	return err
}

func (c *Chain) finalize(finality *ledger.Finality) error {
	ref := finality.Header.Ref()
	if c.tree.Final != nil && ref.Height <= c.tree.Final.Header.Height {
		if ours := c.archive.HashAt(ref.Height); !ours.IsZero() && ours != ref.Hash {
			return &blocktree.Refusal{Block: ref, Kind: blocktree.ErrStale, Cause: fmt.Errorf("%s is final at that height", ours.Short())}
		}
		if ref.Hash != c.tree.Final.Hash || len(c.tree.Meta.Proof) > 0 {
			return nil
		}
	}
	if finality.Header.Kind != ledger.KindStaked {
		return errors.New("only a payload can be finalized")
	}
	if err := c.remember(c.tree.CheckAlone(&finality.Header)); err != nil {
		return err
	}
	record, err := c.lookUp(ref.Hash)
	if err != nil {
		return err
	}
	if err := c.checkPlan(record); err != nil {
		return err
	}
	if !c.archive.IsCanonical(record) || c.tree.Head.Header.Height < ref.Height || !c.archive.IsCanonical(c.tree.Head) {
		if err := c.setHeadThrough(record); err != nil {
			return err
		}
	}
	c.markFinal(record, finality.Proof)
	return nil
}

// setHeadThrough puts the head on a chain through record, keeping a tip that is already beyond it.
func (c *Chain) setHeadThrough(record *archive.Record) error {
	if !c.archive.IsCanonical(record) {
		return c.reorgTo(record, true)
	}
	c.setHead(record)
	return nil
}

// markFinal records a canonical block as final. Readers hear of it only after the disk has.
func (c *Chain) markFinal(record *archive.Record, proof []byte) {
	t, first, late := &c.tree, c.tree.Final == nil, c.endsALongWait(record)
	t.Final, t.Meta.Finalized, t.Meta.Proof, c.terminals = record, record.Hash, proof, nil
	if t.Meta.Decided <= record.Header.Height {
		t.Meta.Decided = 0
	}
	if t.Target != nil && t.Target.Header.Height <= record.Header.Height {
		t.Target = nil
	}
	if first {
		t.Meta.Terminal, t.Meta.Settings = t.Record(record.Terminal).Header, t.Lasting()
		c.detours.heldBack = nil
	}
	batch := c.archive.NewBatch()
	if batch.SetMeta(&t.Meta); late {
		batch.SetLateFinality(record.Header.TimeMs)
	}
	batch.Commit()
	c.Sync()
	c.config.Spare.MarkFinal(record.Ref(), t.Genesis)
	c.recallFinal()
	c.publish()
	c.must(c.Snapshots.Follow(t, nil))
	c.trim()
	if first {
		c.log.Info("the handoff is settled", "terminal", t.Meta.Terminal.Ref(), "finalized", record.Ref())
	}
	c.log.Debug("finalized", "block", record.Ref(), "transfers", record.Header.TransferCount)
}

// Halt stops all answers until a restart or new settings. It is for whoever finds that the
// finalized chain holds a block which this node refuses.
func (c *Chain) Halt(reason string) {
	c.rememberHalt()
	c.publisher.Signal(func(s *query.Signals) {
		if s.Fault == "" {
			s.Fault = reason
			c.log.Error("stopped serving", "reason", reason)
		}
	})
}

// HaltUnder is [Chain.Halt] for a verdict that was reached outside the turn. It does nothing if the plan has changed
// meanwhile: only a change of plan ends a halt, and that one has been missed.
func (c *Chain) HaltUnder(plan *blocktree.Plan, reason string) {
	_ = c.inTurn(func() error { // It fails only if the node is stopping.
		if c.tree.Plan == plan {
			c.Halt(reason)
		}
		return nil
	})
}

// rememberHalt keeps on disk that the node has halted under the settings in force. The reason itself is
// lost when either process restarts, and the consensus layer may take minutes to find it again.
func (c *Chain) rememberHalt() {
	digest := c.Digest()
	if last := c.publisher.Signals().HaltedUnder; last == nil || *last != digest {
		c.archive.PutHaltedUnder(digest)
		c.publisher.Signal(func(s *query.Signals) { s.HaltedUnder = &digest })
	}
}

// AddEra keeps the proof that closes an era, for light clients. under is the digest of its sender's settings:
// just after a beacon genesis is replaced, the consensus process is still on the old one.
func (c *Chain) AddEra(era uint64, proof []byte, under wire.Hash) error {
	c.eras.Lock()
	defer c.eras.Unlock()
	launch := c.Launch()
	if launch != nil && under != c.Digest() {
		return fmt.Errorf("the proof of era %d may be of a beacon chain that has been replaced", era)
	}
	c.archive.PutEra(launch, era, proof)
	c.countEras(launch)
	return nil
}

func (c *Chain) countEras(launch []byte) {
	c.publisher.Signal(func(s *query.Signals) {
		for c.archive.Era(launch, s.Eras) != nil {
			s.Eras++
		}
	})
}
