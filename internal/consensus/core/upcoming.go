package core

import (
	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// Upcoming returns the block that is likely to be the next head, if it is here and waits only for the
// head's notarization. The engine can execute it meanwhile. Otherwise a round would take a trip of votes
// and then an execution, which together can be longer than the time between blocks.
//
// Nothing rests on the answer: the block is judged, and its verdict asked for, when it enters the tree.
func (c *Core) Upcoming() (best *beacon.Block) {
	head := c.head
	if !head.validated || head.header.Payload.IsZero() {
		return nil
	}
	for _, held := range c.inbox.held {
		header := &held.block.Header
		follows := header.Parent == head.hash && header.Position == head.header.Position.NextRound() && header.Turn() <= c.turn
		valid := follows && checkTiming(head, header) == nil && c.checkPayload(head, held.block) == nil
		if valid && (best == nil || header.Rank < best.Header.Rank) {
			best = held.block
		}
	}
	return best
}

// Outruns reports whether a block that this node lacks has lost already, because the head is past its round or
// is a sibling of a better rank. If the network sees it otherwise and notarizes the block, it is fetched.
func (s Status) Outruns(header *beacon.Header) bool {
	head := &s.Head
	if s.Highest != nil && s.Highest.Statement.Block == header.Hash() {
		return false
	}
	return header.Position.Less(head.Position) || pacemaker.Outranks(head, header)
}
