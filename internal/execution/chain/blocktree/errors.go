package blocktree

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Why a block was not taken. Only ErrInvalid and [ledger.ErrWrongBody] are the sender's fault.
var (
	// ErrInvalid means that the block or an ancestor breaks a rule that all nodes share.
	ErrInvalid = errors.New("invalid block")
	// ErrWrongSide means that this node's handoff settings rule the block out: it is mined past a
	// terminal block, or staked on a block that is not one. An honest peer may have other settings.
	ErrWrongSide = errors.New("block is on the wrong side of the handoff")
	// ErrStale means that the block's chain leaves out the finalized block or the deposit block.
	ErrStale = errors.New("block forks below a block that cannot be undone")
	// ErrUnknownParent asks for the block's ancestors first.
	ErrUnknownParent = errors.New("the parent is not known")
	// ErrFuture means that a work block is ahead of the clock. It is imported when its time comes.
	ErrFuture = errors.New("block is from the future, and held until its time")
)

// Why a question has no answer here. A payload that cannot be judged yet gets one of these too.
var (
	ErrNoFinality = errors.New("nothing is final yet")
	ErrNoHistory  = errors.New("this node does not hold that history")
	ErrNotFound   = errors.New("not found")
	ErrBusy       = errors.New("this node must ask its peers for that history, and it or they are too busy")
)

// Refusal is a verdict against a block. It wraps [ErrInvalid], [ErrWrongSide] or [ErrStale].
type Refusal struct {
	// Block broke the rule. It may be an ancestor of the block that was asked about.
	Block ledger.Ref
	// LatestValid is the nearest ancestor that a payload could extend, or zero.
	LatestValid wire.Hash
	Kind, Cause error
}

func (r *Refusal) Error() string { return fmt.Sprintf("%v: %s: %v", r.Kind, r.Block, r.Cause) }

func (r *Refusal) Unwrap() []error { return []error{r.Kind, r.Cause} }

// Refuse returns a [Refusal] of that kind, or nil if there is no cause.
func (t *Tree) Refuse(kind error, header *ledger.Header, cause error) error {
	if cause == nil {
		return nil
	}
	refusal := &Refusal{Block: header.Ref(), Kind: kind, Cause: cause}
	parent := t.Record(header.Parent)
	if parent != nil && parent.Validated &&
		(parent.Header.Kind == ledger.KindStaked || t.Rule.Terminal(&parent.Header)) {
		refusal.LatestValid = parent.Hash
	}
	return refusal
}

// IsRefusal reports whether err is a verdict against a block.
func IsRefusal(err error) bool {
	var refusal *Refusal
	return errors.As(err, &refusal)
}
