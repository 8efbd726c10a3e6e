package core

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A block's budget is a count of transfers and a time, and both are decided in this file. The engine only obeys.

// fillForMs is how long the engine may go on adding transfers to a payload. A healthy one needs less. A slow one
// stops short, since a part of a backlog now is better than a missed turn, and what is slow to build is slow for
// voters to execute.
// After large blocks the proposer's window is longer, and a fifth of what it gains goes to filling.
func (c *Core) fillForMs() uint32 {
	const usualMs, msPerTurn = 400, 50
	return usualMs + msPerTurn*uint32(c.windowAfter(c.head)-windowTurns)
}

const (
	// lossSlots is how far back lost blocks are counted.
	lossSlots = 8
	// lastingLossesMax leaves room for twice the peak, so validators who lose their own blocks on
	// purpose cannot hold the others below it.
	lastingLossesMax = 2
	// LateFillerTransfersMax is 128 transfers a second if only half the slots have a block. It is in rule 2, "Blocks".
	LateFillerTransfersMax = 512
)

// sizeLimitAfter is the room after so many losses. The last is small enough to be gossiped whole: while pools
// differ any larger block needs a round trip more, and may be late however small it is.
var sizeLimitAfter = [...]uint32{ledger.TransfersMax, 8192, 4096, 1024, 64}

// sizeLimit is how many transfers this node's next block should hold. It is no rule: nobody checks it.
//
// A backlog makes full blocks. If those take over a slot to spread and execute, proposers build past
// each other, none is notarized, and the backlog stays for ever. So the room shrinks with each
// recent block that was proposed and is not on the head's chain. Once a later block is notarized, a loss
// counts for less. Empty turns, a backup that was not needed, and a chain that only lacks a quorum, lose nothing.
func (c *Core) sizeLimit() uint32 {
	var recent []*beacon.Header
	for slot := max(c.slot, lossSlots) - lossSlots; slot <= c.slot; slot++ {
		for i := range c.inbox.seen[slot] {
			recent = append(recent, &c.inbox.seen[slot][i].Header)
		}
	}
	chain := c.headTurns(recent)
	var lost, lostSinceNotarized int
	counted := map[beacon.Turn]bool{}
	for _, header := range recent {
		turn, onChain := chain[header.Height]
		overtaken := onChain && header.Turn() < turn
		overdue := header.Height > c.head.header.Height && header.Turn()+beacon.TurnsPerSlot <= c.turn
		if (overtaken || overdue) && !header.Payload.IsZero() && !counted[header.Turn()] && c.inbox.find(header.Hash()) == nil {
			counted[header.Turn()] = true
			if lost++; header.Slot > c.certificates.notarizedSlot {
				lostSinceNotarized++
			}
		}
	}
	return sizeLimitAfter[max(min(lost, lastingLossesMax), min(lostSinceNotarized, len(sizeLimitAfter)-1))]
}

// headTurns returns the turns of the head chain's recent blocks, by height. Those under the finalized
// block have left the tree, and are found among the headers given.
func (c *Core) headTurns(recent []*beacon.Header) map[uint64]beacon.Turn {
	known := make(map[wire.Hash]*beacon.Header, len(recent))
	for _, header := range recent {
		known[header.Hash()] = header
	}
	turns := map[uint64]beacon.Turn{}
	for header := &c.head.header; header != nil && header.Slot+lossSlots >= c.slot; {
		turns[header.Height] = header.Turn()
		if parent := c.tree.nodes[header.Parent]; parent != nil {
			header = &parent.header
		} else {
			header = known[header.Parent]
		}
	}
	return turns
}

// stalledSizeLimit keeps blocks small while nothing is being finalized.
//
// An opener is then small enough to be gossiped whole. After a cut or a power loss mempools differ, so a
// full one would take seconds to spread, and all the transfers of the stall wait for it.
//
// A filler has room for an ordinary day's load, and the rest stays in the mempools. The network may be cut
// in two, and then nothing can be final until the lesser side has fetched all of these blocks. Peers serve
// them at a limited pace, so at the peak a chain of full ones would grow nearly as fast as it came.
func (c *Core) stalledSizeLimit(rank beacon.Rank) uint32 {
	finalized := &c.tree.root.header
	switch stalled := c.slot >= finalized.Slot+lossSlots; {
	case rank == 0 && c.outnumbered(), rank != 0 && stalled && !finalized.Payload.IsZero():
		return sizeLimitAfter[len(sizeLimitAfter)-1]
	case rank == 0 && (stalled || c.head.isLate(c.slot)):
		return LateFillerTransfersMax
	}
	return ledger.TransfersMax
}

// outnumbered reports whether at most half of the stake has been heard from lately. The rest may be growing
// a longer chain behind a cut, and whatever our fillers hold would then have to be fetched by them and undone
// by us before anything became final. So they are kept small too, and transfers wait in the mempool.
func (c *Core) outnumbered() bool {
	committee := c.verifier.Newest()
	var heard beacon.Bitmap
	for _, v := range c.voters {
		if v.committee.Era == committee.Era {
			heard = heard.Union(v.signers)
		}
	}
	return c.slot >= c.lease.quietSlot || committee.Stake(heard) <= committee.Total()/2
}
