package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stakeQueue is the deposits that wait, after some block, for a payload to hand them to the consensus
// layer. It is never changed, so a block that leaves it alone shares its parent's.
type stakeQueue struct {
	waiting []archive.Request // Oldest first, and at most [ledger.QueueMax].
	root    func() wire.Hash
}

func newStakeQueue(waiting []archive.Request) *stakeQueue {
	return &stakeQueue{waiting: waiting, root: sync.OnceValue(func() wire.Hash {
		if len(waiting) == 0 {
			return wire.Hash{}
		}
		list := struct {
			Waiting []archive.Request `ssz-max:"8192"`
		}{waiting}
		return wire.Sum("larchmont/stake-queue/v1", wire.MustMarshal(&list))
	})}
}

// canonicalQueue reads the queue after a canonical block. A work block's cursor is zero, so it has every deposit.
func (c *Chain) canonicalQueue(header *ledger.Header) *stakeQueue {
	return newStakeQueue(c.archive.Requests(header.StakeCursor, header.Height, ledger.QueueMax))
}

// from returns the deposits at or after a cursor.
func (q *stakeQueue) from(cursor ledger.StakeCursor) []archive.Request {
	i, _ := slices.BinarySearchFunc(q.waiting, cursor, func(r archive.Request, at ledger.StakeCursor) int {
		return cmp.Or(cmp.Compare(r.At.Height, at.Height), cmp.Compare(r.At.Index, at.Index))
	})
	return q.waiting[i:]
}

// after returns the queue that a child block leaves.
func (q *stakeQueue) after(block *ledger.Block) *stakeQueue {
	kept, added := q.from(block.Header.StakeCursor), archive.RequestsIn(block)
	if len(kept) == len(q.waiting) && len(added) == 0 {
		return q
	}
	for i := range added {
		added[i].Memo = bytes.Clone(added[i].Memo) // The queue may outlive the block by weeks.
	}
	return newStakeQueue(append(slices.Clip(kept), added...))
}

// handover is what a block must take from the queue before it runs its transfers.
type handover struct {
	requests []ledger.StakeRequest
	cursor   ledger.StakeCursor
	waiting  uint32 // How many deposits it leaves.
}

// handoverOn returns the handover of a child of parent. A work block takes nothing.
func (c *Chain) handoverOn(parent *node, kind ledger.Kind) handover {
	waiting := parent.queue.waiting
	if kind == ledger.KindWork {
		return handover{waiting: uint32(len(waiting))}
	}
	if parent.Header.Kind == ledger.KindWork {
		// The beacon genesis has accounted for the deposits up to the deposit block.
		waiting = parent.queue.from(ledger.StakeCursor{Height: c.depositBlock().Height + 1})
	}
	count := min(len(waiting), ledger.RequestsMax)
	h := handover{
		requests: withoutPlaces(waiting[:count]), waiting: uint32(len(waiting) - count),
		cursor: ledger.StakeCursor{Height: parent.Header.Height + 1},
	}
	if h.waiting > 0 {
		h.cursor = waiting[count].At
	}
	return h
}

// checkQueue applies the rules on what a block takes from the stake queue, and says about it.
func (c *Chain) checkQueue(parent *node, block *ledger.Block) error {
	want, body := c.handoverOn(parent, block.Header.Kind), &block.Body
	if block.Header.StakeCursor != want.cursor || !slices.EqualFunc(body.Requests, want.requests, sameRequest) {
		return fmt.Errorf("it must hand over the next %d deposits, and leave the cursor at %v",
			len(want.requests), want.cursor)
	}
	// Counted first, since its outcomes have not been checked yet, and the root is only for a list that fits.
	after := parent.queue.after(block)
	if body.Queue.Waiting != want.waiting || len(after.waiting) > ledger.QueueMax || body.Queue.Root != after.root() {
		return fmt.Errorf("it misstates the queue of deposits, in which %d wait before its own", want.waiting)
	}
	return nil
}

// StakeRequests lists every deposit from genesis up to a work block of the head's chain. Zero names genesis.
func (c *Chain) StakeRequests(upTo wire.Hash) ([]ledger.StakeRequest, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if upTo.IsZero() {
		return c.depositsUpTo(0)
	}
	record := c.archive.Record(upTo)
	if record == nil || record.Header.Kind != ledger.KindWork || !c.archive.IsCanonical(record) {
		return nil, fmt.Errorf("work block %s on the head's chain: %w", upTo.Short(), ErrNotFound)
	}
	return c.depositsUpTo(record.Header.Height)
}

// depositsUpTo is for the holder of mu. A snapshot of a work block brings every deposit with it, but
// those that have been handed over are neither in a later snapshot nor spared by pruning.
func (c *Chain) depositsUpTo(height uint64) ([]ledger.StakeRequest, error) {
	if height > 0 && c.final != nil && max(c.meta.From, c.meta.SnapshotAt) > c.meta.Terminal.Height {
		return nil, fmt.Errorf("%w: its own begins after the handoff", ErrNoHistory)
	}
	mined := c.archive.Requests(ledger.StakeCursor{}, height, ledger.QueueMax)
	return slices.Concat(c.genesis.Deposits, withoutPlaces(mined)), nil
}

func withoutPlaces(queue []archive.Request) []ledger.StakeRequest {
	var requests []ledger.StakeRequest
	for _, request := range queue {
		requests = append(requests, request.StakeRequest)
	}
	return requests
}

func sameRequest(a, b ledger.StakeRequest) bool {
	return a.Payer == b.Payer && a.Amount == b.Amount && bytes.Equal(a.Memo, b.Memo)
}
