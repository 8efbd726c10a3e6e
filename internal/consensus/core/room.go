package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// lossSlots is how far back lost blocks are counted.
	lossSlots = 8
	// lastingLossesMax leaves room for twice the peak, so validators who lose their own blocks on
	// purpose cannot hold the others below it.
	lastingLossesMax = 2
)

// roomAfter is the room after so many losses. The last is small enough to be gossiped whole: while pools
// differ any larger block needs a round trip more, and may be late however small it is.
var roomAfter = [...]uint32{ledger.TransfersMax, 8192, 4096, 1024, 64}

// room is how many transfers this node's next block should hold. It is no rule: nobody checks it.
//
// A backlog makes full blocks. If those take over a slot to spread and execute, proposers build past
// each other, none is notarized, and the backlog stays for ever. So the room shrinks with each
// recent block that was proposed and is not on the head's chain. Once a later block is notarized, a loss
// counts for less. Empty slots, and a chain that only lacks a quorum, lose nothing.
func (c *Core) room() uint32 {
	var lost, lostSinceNotarized int
	next := c.head.hash
	for slot := c.slot - 1; slot > 0 && slot+lossSlots >= c.slot; slot-- {
		seen := c.inbox.seen[slot]
		if n := c.tree.nodes[next]; n != nil && n.header.Slot == slot {
			next = n.header.Parent
		} else if i := slices.IndexFunc(seen, func(s beacon.SignedHeader) bool { return s.Header.Hash() == next }); i >= 0 {
			next = seen[i].Header.Parent // It is under the finalized block, and so has left the tree.
		} else if len(seen) > 0 && !seen[0].Header.Payload.IsZero() {
			if lost++; slot > c.certificates.notarizedSlot {
				lostSinceNotarized++
			}
		}
	}
	return roomAfter[max(min(lost, lastingLossesMax), min(lostSinceNotarized, len(roomAfter)-1))]
}
