package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Choice is the consensus layer's word on the ledger.
type Choice struct {
	// Head is a payload or a terminal block. Zero leaves the choice to work.
	Head wire.Hash
	// Finality may be nil, or older than what the chain holds.
	Finality *Finality
	// LeaseUntilMs replaces the lease if Head is adopted. Otherwise the lease ends.
	LeaseUntilMs uint64
	// EmptySlot, unless zero, is a slot in which the beacon chain still had no payload.
	EmptySlot uint64
	// ClockBehind says that the clock is behind a block that a quorum has certified.
	ClockBehind bool
	// Halt, while it is set, stops all answers.
	Halt string
}

// Finality is a finalized payload, with a proof that the chain keeps unread.
type Finality struct {
	Header ledger.Header
	Proof  []byte
}

// Choose moves finality and the head, and renews the lease. It returns a [Refusal] for a head that
// is ruled out, and [ErrUnknownParent] or [ErrNoHistory] if blocks must be fetched first. A head below
// the finalized block, from a consensus layer that is catching up, is no error and moves nothing.
func (c *Chain) Choose(ctx context.Context, choice Choice) error {
	return c.inTurn(func() error {
		if err := ctx.Err(); err != nil {
			return err // The caller gave up while this waited, and may have sent a newer choice.
		}
		adopted, err := c.choose(choice)
		if !adopted {
			choice.LeaseUntilMs = 0
		}
		if choice.Halt != "" {
			c.rememberHalt()
		}
		c.publish(func() {
			c.signals.lease, c.signals.halt = c.leaseUntil(choice.LeaseUntilMs), choice.Halt
			c.signals.emptySlot, c.signals.clockBehind = choice.EmptySlot, c.markClockBehind(choice.ClockBehind)
		})
		return err
	})
}

func (c *Chain) choose(choice Choice) (adopted bool, err error) {
	// Finality goes first, so that no head can be adopted against it.
	if choice.Finality != nil {
		if err := c.adoptFinality(choice.Finality); err != nil {
			return false, err
		}
	}
	// A consensus layer that has restarted may have forgotten the finality that is being fetched.
	if c.target != nil {
		if err := c.adoptFinality(c.target); err != nil {
			return false, err
		}
	}
	head, err := c.chosenHead(choice)
	if head == nil {
		return false, err
	}
	if head.Validated && c.interrupts(head) {
		if head.Hash != c.head.Hash {
			if _, _, err := c.reorgPath(head); err != nil {
				return false, err
			}
			c.setHead(head)
		}
		return true, nil
	}
	if err := c.reorgTo(head, true); err != nil {
		if isRefusal(err) {
			return false, errors.Join(err, c.reorgTo(c.head, true))
		}
		return false, err
	}
	return true, nil
}

// chosenHead returns nil if the head should stay where it is.
func (c *Chain) chosenHead(choice Choice) (*archive.Record, error) {
	if choice.Head.IsZero() {
		switch {
		case c.final != nil || c.meta.Decided > 0:
			return nil, nil
		case c.head.Header.Kind == ledger.KindStaked:
			return c.archive.Record(c.head.Terminal), nil
		}
		return c.head, nil
	}
	record, err := c.lookUp(choice.Head)
	switch {
	case err != nil:
		return nil, err
	case record.Header.Kind == ledger.KindWork && !c.Rule().Terminal(&record.Header):
		return nil, &Refusal{Block: record.Ref(), kind: ErrWrongSide, cause: handoff.ErrNotTerminal}
	case record.Header.Height < c.floor() && c.archive.IsCanonical(record):
		return nil, nil
	}
	return record, c.checkSettings(record)
}

// lookUp returns a stored block that consensus has named, or why there is none.
func (c *Chain) lookUp(hash wire.Hash) (*archive.Record, error) {
	if refusal, found := c.refused.Get(hash); found {
		return nil, refusal
	}
	record := c.archive.Record(hash)
	if record == nil {
		c.want(hash)
		return nil, fmt.Errorf("%w: block %s has not arrived", ErrUnknownParent, hash.Short())
	}
	return record, nil
}

// adoptFinality makes a payload final, or else the target of catching up. If the payload is one
// that this node refuses, the node and the network disagree on the rules, and it stops serving.
func (c *Chain) adoptFinality(finality *Finality) error {
	err := c.finalize(finality)
	switch {
	case isRefusal(err):
		c.publish(func() { c.target = nil })
		c.Halt(fmt.Sprintf("the network finalized block %s, which this node refuses (%v); if it has missed a plan, "+
			"get the current network file and run `larchmont network install` with it, and otherwise check the software's version",
			finality.Header.Ref(), err))
	case (errors.Is(err, ErrUnknownParent) || errors.Is(err, ErrNoHistory)) && (c.target == nil || c.target.Header.Height < finality.Header.Height):
		c.publish(func() { c.target = finality })
	}
	return err
}

func (c *Chain) finalize(finality *Finality) error {
	ref := finality.Header.Ref()
	if c.final != nil && ref.Height <= c.final.Header.Height {
		if ours := c.archive.HashAt(ref.Height); !ours.IsZero() && ours != ref.Hash {
			return &Refusal{Block: ref, kind: ErrStale, cause: fmt.Errorf("%s is final at that height", ours.Short())}
		}
		if ref.Hash != c.final.Hash || len(c.meta.Proof) > 0 {
			return nil
		}
	}
	if finality.Header.Kind != ledger.KindStaked {
		return errors.New("only a payload can be finalized")
	}
	if err := c.checkAlone(&finality.Header); err != nil {
		return err
	}
	record, err := c.lookUp(ref.Hash)
	if err != nil {
		return err
	}
	if err := c.checkSettings(record); err != nil {
		return err
	}
	if !c.archive.IsCanonical(record) || c.head.Header.Height < ref.Height || !c.archive.IsCanonical(c.head) {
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
	meta, first := c.meta, c.final == nil
	meta.Finalized, meta.Proof = record.Hash, proof
	if meta.Decided <= record.Header.Height {
		meta.Decided = 0
	}
	if first {
		meta.Terminal, meta.Settings = c.archive.Record(record.Terminal).Header, c.Digest()
	}
	c.saveMeta(&meta)
	c.archive.Sync()
	c.publish(func() {
		c.meta, c.final, c.finalView, c.terminals = meta, record, nil, nil
		if n := c.nodes.get(record.Hash); n != nil {
			c.finalView = n.view
		}
		if c.target != nil && c.target.Header.Height <= record.Header.Height {
			c.target = nil
		}
	})
	c.retainSnapshots(nil)
	c.trim()
	if first {
		c.log.Info("the handoff is settled", "terminal", meta.Terminal.Ref(), "finalized", record.Ref())
	}
	c.log.Debug("finalized", "block", record.Ref(), "transfers", record.Header.TransferCount)
}

func (c *Chain) saveMeta(meta *archive.Meta) {
	batch := c.archive.NewBatch()
	batch.SetMeta(meta)
	batch.Commit()
}

// AddEra keeps the proof that closes an era, for light clients.
func (c *Chain) AddEra(era uint64, proof []byte) {
	c.archive.PutEra(era, proof)
	c.publish(c.countEras)
}

func (c *Chain) countEras() {
	for c.archive.Era(c.eras) != nil {
		c.eras++
	}
}

// Era returns the encoded proof that closes an era, or [ErrNotFound].
func (c *Chain) Era(era uint64) ([]byte, error) {
	if proof := c.archive.Era(era); proof != nil {
		return proof, nil
	}
	return nil, fmt.Errorf("the proof that closes era %d: %w", era, ErrNotFound)
}
