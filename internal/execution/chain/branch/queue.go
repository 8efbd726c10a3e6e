package branch

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stakeQueue is the deposits that wait, after some block, for a payload to hand them to the consensus
// layer. It is never changed, so a block that leaves it alone shares its parent's.
type stakeQueue struct {
	waiting []archive.Request // Oldest first, and at most [ledger.MinedQueueMax].
	root    func() wire.Hash
}

func newStakeQueue(waiting []archive.Request) *stakeQueue {
	return &stakeQueue{waiting: waiting, root: sync.OnceValue(func() wire.Hash { return QueueRoot(waiting, wire.Hash{}) })}
}

// QueuePage is how many deposits are hashed, and sent to a peer, at a time.
const QueuePage = ledger.QueueMax

// QueueRoot is what a body commits to, of the deposits that wait after it. Each page's hash covers the root of
// the pages behind it, so a peer can check them one by one. rest is the root of any that lie behind waiting.
func QueueRoot(waiting []archive.Request, rest wire.Hash) wire.Hash {
	for _, page := range slices.Backward(slices.Collect(slices.Chunk(waiting, QueuePage))) {
		encoded := wire.MustMarshal(&struct {
			Waiting []archive.Request `ssz-max:"8192"`
		}{page})
		if rest.IsZero() {
			rest = wire.Sum("larchmont/stake-queue/v1", encoded)
		} else {
			rest = wire.Sum("larchmont/stake-queue-page/v1", rest[:], encoded)
		}
	}
	return rest
}

// QueueAfter reads the queue after a canonical block. A work block's cursor is zero, so it has every deposit.
func QueueAfter(history *archive.Archive, header *ledger.Header) []archive.Request {
	return history.Requests(header.StakeCursor, header.Height, ledger.MinedQueueMax)
}

// QueueRootAfter is the root of the queue that a child leaves.
func (b Branch) QueueRootAfter(child *ledger.Block) wire.Hash {
	return b.Last.queue.after(child).root()
}

// from returns the deposits at or after a cursor.
func (q *stakeQueue) from(cursor ledger.StakeCursor) []archive.Request {
	i, _ := slices.BinarySearchFunc(q.waiting, cursor, func(r archive.Request, at ledger.StakeCursor) int {
		return cmp.Or(cmp.Compare(r.At.Height, at.Height), cmp.Compare(r.At.Index, at.Index))
	})
	return q.waiting[i:]
}

// upTo returns the queue as it was after an earlier work block. None may have been handed over since.
func (q *stakeQueue) upTo(height uint64) *stakeQueue {
	if later := len(q.from(ledger.StakeCursor{Height: height + 1})); later > 0 {
		return newStakeQueue(q.waiting[:len(q.waiting)-later])
	}
	return q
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

// handOver sets what a child takes from the queue before it runs its transfers. A work block takes nothing.
func (b Branch) handOver(child *ledger.Block) {
	parent, waiting := b.Last, b.Last.queue.waiting
	if child.Header.Kind == ledger.KindWork {
		child.Header.StakeCursor, child.Body.Queue.Waiting = ledger.StakeCursor{}, uint32(len(waiting))
		return
	}
	if parent.Header.Kind == ledger.KindWork {
		// The beacon genesis has accounted for the deposits up to the deposit block.
		waiting = parent.queue.from(ledger.StakeCursor{Height: b.forks.tree.Deposit.Height + 1})
	}
	count := min(len(waiting), ledger.RequestsMax)
	child.Body.Requests, child.Body.Queue.Waiting = archive.WithoutPlaces(waiting[:count]), uint32(len(waiting)-count)
	child.Header.StakeCursor = ledger.StakeCursor{Height: parent.Header.Height + 1}
	if count < len(waiting) {
		child.Header.StakeCursor = waiting[count].At
	}
}

func sameRequest(a, b ledger.StakeRequest) bool {
	return a.Payer == b.Payer && a.Amount == b.Amount && bytes.Equal(a.Memo, b.Memo)
}
