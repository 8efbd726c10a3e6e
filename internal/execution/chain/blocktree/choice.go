package blocktree

import (
	"sort"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// contendingBlocks is how many blocks' work a rival may lag the head by, and by what factor its
// difficulty may have fallen.
const contendingBlocks = 16

// Prefers reports whether a mined block should become the head. The rule is Outweighs, of package handoff. This
// adds what the plan overrides: the deposit block's chain and a terminal block win, and nothing mined wins after that.
func (t *Tree) Prefers(header *ledger.Header) bool {
	if t.PastWork() {
		return false
	}
	if t.LacksDepositBlock() && header.Height >= t.Deposit.Height {
		return true // Only the deposit block's chain may reach that height, and it beats any amount of work.
	}
	return t.Rule.Terminal(header) || t.Rule.Outweighs(header, &t.Head.Header)
}

// HeadWithoutPayload returns the head to keep while the beacon chain has no payload: the head itself if it
// is mined, or else its terminal block. It is nil once a payload is known to be final, since then the
// consensus layer is only behind.
func (t *Tree) HeadWithoutPayload() *archive.Record {
	switch {
	case t.Final != nil || t.Meta.Decided > 0:
		return nil
	case t.Head.Header.Kind == ledger.KindStaked:
		return t.Record(t.Head.Terminal)
	}
	return t.Head
}

// LeavesWanted reports whether moving the tip to a block would undo progress along the Wanted chain.
//
// Executing a payload on a deep fork needs a reorg to that fork. Meanwhile consensus goes on naming its old head,
// since it changes only once the better chain has been executed. If we obeyed each time, every payload would cost
// a reorg there and another back, and the fork would grow faster than we could follow it.
func (t *Tree) LeavesWanted(to *archive.Record) bool {
	if t.Tip.Hash == t.Head.Hash || t.Wanted.IsZero() {
		return false
	}
	reached := t.Record(t.Wanted)
	switch {
	case reached == nil:
		return false
	case t.IsCanonical(reached):
		reached = t.Tip
	case reached.Header.Parent != t.Tip.Hash:
		return false // The tip is away for some other reason.
	}
	ancestor := t.AncestorAt(to, reached.Header.Height)
	return ancestor == nil || ancestor.Hash != reached.Hash
}

// Contends reports whether a block's claim of work is enough for it to be taken from a peer, with
// its ancestors. On an old fork false timestamps bring the difficulty down to nothing, and the
// disk could be filled for free; this near the head they have no room. A fork that is passed over
// is fetched if it ever comes near.
func (t *Tree) Contends(header *ledger.Header) bool {
	head := &t.Head.Header
	ours, theirs := t.Rule.Counted(head.TotalWork), t.Rule.Counted(header.TotalWork)
	if theirs >= ours || t.Rule.Terminal(header) || t.LacksDepositBlock() && header.Ref() == t.Deposit {
		return true
	}
	return (ours-theirs)/contendingBlocks < head.Difficulty && header.Difficulty >= head.Difficulty/contendingBlocks
}

// LastAllowed returns the highest block, from head down, that the plan allows.
func (t *Tree) LastAllowed(head *archive.Record) *archive.Record {
	if t.Final != nil {
		return head
	}
	if deposit := t.Deposit; deposit.Height > 0 {
		if rival := t.AncestorAt(head, deposit.Height); rival != nil && rival.Hash != deposit.Hash {
			head = rival
		}
	}
	for {
		if t.Check(head) == nil {
			return head
		}
		parent := t.Record(head.Header.Parent)
		if parent == nil {
			return head
		}
		head = parent
	}
}

// LastDue returns the newest canonical block that is dated no later than dueMs, or nil if that is below the floor.
func (t *Tree) LastDue(dueMs uint64) *archive.Record {
	lowest := max(t.Floor(), t.Meta.From)
	due := sort.Search(int(t.Tip.Header.Height+1-lowest), func(i int) bool {
		return t.RecordAt(lowest+uint64(i)).Header.TimeMs > dueMs
	})
	if due == 0 {
		return nil
	}
	return t.RecordAt(lowest + uint64(due) - 1)
}
