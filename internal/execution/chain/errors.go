package chain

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

// Why a question has no answer here and now. A payload that cannot be judged yet gets one of these too.
var (
	ErrSyncing    = errors.New("syncing")
	ErrNoFinality = errors.New("nothing is final yet")
	ErrNoHistory  = errors.New("this node does not hold that history")
	ErrNotFound   = errors.New("not found")
	ErrClosed     = errors.New("the chain is closed")
)

// Refusal is a verdict against a block. It wraps [ErrInvalid], [ErrWrongSide] or [ErrStale].
type Refusal struct {
	// Block broke the rule. It may be an ancestor of the block that was asked about.
	Block ledger.Ref
	// LatestValid is the nearest ancestor that a payload could extend, or zero.
	LatestValid wire.Hash
	kind, cause error
}

func (r *Refusal) Error() string { return fmt.Sprintf("%v: %s: %v", r.kind, r.Block, r.cause) }

func (r *Refusal) Unwrap() []error { return []error{r.kind, r.cause} }

// refuse passes a verdict on a block and remembers it. The caller has checked the body.
func (c *Chain) refuse(kind error, header *ledger.Header, cause error) *Refusal {
	refusal := &Refusal{Block: header.Ref(), LatestValid: c.extensible(header.Parent), kind: kind, cause: cause}
	c.refused.Add(refusal.Block.Hash, refusal)
	return refusal
}

// extensible returns hash if a payload could extend that block, and else zero.
func (c *Chain) extensible(hash wire.Hash) wire.Hash {
	record := c.archive.Record(hash)
	if record != nil && record.Validated && (record.Header.Kind == ledger.KindStaked || c.Rule().Terminal(&record.Header)) {
		return hash
	}
	return wire.Hash{}
}

func isRefusal(err error) bool {
	var refusal *Refusal
	return errors.As(err, &refusal)
}
