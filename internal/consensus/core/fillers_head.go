package core

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file is the fork choice of versions 1 and 2, in which the longest chain of fillers settles a round.
// See fillers.go.
const (
	// blocksPerRank is the lead that a chain needs to beat one whose opener ranks one place before its own.
	blocksPerRank = 4
	// settlingTurns is long enough for some filler to be an honest one; see [Core.isSettling].
	settlingTurns = 16 * beacon.TurnsPerSlot
)

// outweighs is [Core.better] for two chains of one reach and position.
func (c *Core) outweighs(a, b *node) bool {
	openerA, openerB := a.opening(), b.opening()
	return cmp.Or(
		cmp.Compare(c.freshness(a), c.freshness(b)),
		cmp.Compare(a.weight(), b.weight()),
		cmp.Compare(b.openerRank, a.openerRank), // A proposer beats its backups, in whatever order their blocks come.
		cmp.Compare(b.openedIn, a.openedIn),
		slices.Compare(openerB.Block[:], openerA.Block[:]),
	) > 0
}

// isSettling reports whether the round's notarization is overdue, but not yet by long. The newest filler then
// decides which opener is the head, whatever the chains weigh.
//
// A fetched block is not relayed, so a hostile proposer can give a few nodes a heavier chain that the rest never
// see, and whose fillers it dates in the past. If the rest are no quorum without them, the round lasts until that is
// outgrown. But the next honest filler reaches everyone and is the newest, so all vote for its opener. In a longer
// stall weight decides again, since the network may have been cut, and long chains must not keep changing places.
func (c *Core) isSettling() bool {
	if c.entered.position != c.certificates.position {
		return false
	}
	from := c.entered.turn + c.patience() + fillerGapTurns + c.slackTurns()
	return from <= c.turn && c.turn < from+settlingTurns
}

// freshness is the turn of a filler in a round that is settling, and otherwise zero.
func (c *Core) freshness(n *node) beacon.Turn {
	if !c.fillers.settling || n.header.Opens() || n.header.Position != c.certificates.position {
		return 0
	}
	return n.header.Turn()
}

// Weight orders two chains at one position. It is a chain's height, less a few blocks for each rank of its latest
// opener. By height alone, a backup could beat the first rank with one filler, since honest proposers add none while
// they expect a notarization. By rank alone, a first rank could undo any length of chain by publishing late.
func Weight(height uint64, openerRank beacon.Rank) int64 {
	return int64(height) - blocksPerRank*int64(openerRank)
}

func (n *node) weight() int64 { return Weight(n.header.Height, n.openerRank) }

// bestUnsuspected is [Core.best] for the chain to execute, except that suspects take their turns. Without fillers there are none.
func (c *Core) bestUnsuspected(viable func(*node) bool) *node {
	wanted := c.best(c.wanted, func(n *node) bool { return viable(n) && !c.isSuspect(n) })
	if !c.better(wanted, c.head) || c.fillers.spoiled.relents(c.turn) && !c.isFirstTry(wanted) {
		if wanted = c.best(c.wanted, viable); c.isSuspect(wanted) {
			wanted = c.longestWaiting(wanted, viable)
		}
	}
	return wanted
}

// spoiledRanks are those that have opened a position on a chain which the engine would not take, or was not left to finish.
type spoiledRanks struct {
	position beacon.Position
	ranks    [beacon.Ranks + 1]bool
	since    beacon.Turn // When the first was spoiled.
	// first and wanted are each rank's first and latest opener to have been on the wanted chain.
	first, wanted [beacon.Ranks + 1]wire.Hash
	// fillers has the first to have come for each slot.
	fillers map[beacon.Slot]wire.Hash
}

func (s *spoiledRanks) moveTo(position beacon.Position) {
	if s.position != position {
		*s = spoiledRanks{position: position}
	}
}

func (s *spoiledRanks) add(rank beacon.Rank, turn beacon.Turn) {
	s.ranks[rank], s.since = true, cmp.Or(s.since, turn)
}

// relents reports whether the best chain is to be executed even if it is suspect, as it is half of the time. The rest
// of the network may be following a spoiled rank's valid opener, and something else can always be made to beat the head.
func (s *spoiledRanks) relents(turn beacon.Turn) bool { return (turn-s.since)/expectTurns%2 == 1 }

// isFirstTry reports whether n's opener awaits its verdict, and is the first of its rank to be wanted. Such a one does not
// wait while the node relents, which begins just as backups stop giving way. There are too few to starve a suspect.
func (c *Core) isFirstTry(n *node) bool {
	opener := c.tree.nodes[n.opening().Block]
	if opener == nil || opener.validated || opener.header.Position != c.fillers.spoiled.position {
		return false
	}
	return cmp.Or(c.fillers.spoiled.first[opener.header.Rank], opener.hash) == opener.hash
}

// noteWanted spoils a rank that replaces its opener before that has been found valid. The engine leaves a fork that is no
// longer wanted, so a series of them, each on a full filler, would take all its time and never have a verdict.
func (c *Core) noteWanted() {
	c.fillers.spoiled.moveTo(c.certificates.position)
	opener := c.tree.nodes[c.wanted.opening().Block]
	if opener == nil || opener.header.Position != c.fillers.spoiled.position {
		return
	}
	last := &c.fillers.spoiled.wanted[opener.header.Rank]
	if n := c.tree.nodes[*last]; !last.IsZero() && n != opener && (n == nil || !n.validated) {
		c.fillers.spoiled.add(opener.header.Rank, c.turn)
	}
	*last = opener.hash
	c.fillers.spoiled.first[opener.header.Rank] = cmp.Or(c.fillers.spoiled.first[opener.header.Rank], opener.hash)
}

// noteFiller reports whether a filler at the node's position is not the first for its slot.
func (c *Core) noteFiller(n *node) (doubled bool) {
	s := &c.fillers.spoiled
	if s.moveTo(c.certificates.position); n.header.Position != s.position {
		return false
	}
	if s.fillers == nil {
		s.fillers = make(map[beacon.Slot]wire.Hash)
	}
	s.fillers[n.header.Slot] = cmp.Or(s.fillers[n.header.Slot], n.hash)
	return s.fillers[n.header.Slot] != n.hash
}

// noteSpoiled looks for openers at the node's position that have failed.
func (c *Core) noteSpoiled() {
	c.fillers.spoiled.moveTo(c.certificates.position)
	for _, tip := range c.tree.tips {
		opener := c.tree.nodes[tip.opening().Block]
		if opener != nil && opener.header.Position == c.fillers.spoiled.position && (opener.invalid || opener.waiting) {
			c.fillers.spoiled.add(opener.header.Rank, c.turn)
		}
	}
}

// isSuspect reports whether n's opener is another try by a spoiled rank, or n needs a slot's second filler. It is executed
// only while nothing else beats the head, or the node relents. A peer can have a node fetch any number of invalid
// blocks, and honest ones would wait behind them for ever.
func (c *Core) isSuspect(n *node) bool {
	switch {
	case n.header.Position != c.fillers.spoiled.position || !n.hasFillers():
		return false
	case n.secondFiller != nil && !n.secondFiller.validated:
		return true
	case !c.fillers.spoiled.ranks[n.openerRank]:
		return false
	}
	opening := n.opening()
	opener := c.tree.nodes[opening.Block]
	return opener != nil && !opener.validated && c.certificates.notarization(opening) == nil
}

// longestWaiting returns, of the chains that beat the head, the one whose next block has waited longest for the engine.
// That is how suspects take their turns. If the best went first, a series of heavier invalid chains would keep each side
// of a healed cut from the other's. No proposer can make a block older.
func (c *Core) longestWaiting(best *node, viable func(*node) bool) *node {
	since := func(n *node) beacon.Turn {
		return cmp.Or(n.first(func(m *node) bool { return !m.validated }), n).admittedIn
	}
	for _, tip := range c.tree.tips {
		n := tip.last(viable)
		if n == nil || !c.better(n, c.head) {
			continue
		}
		if since(n) < since(best) || since(n) == since(best) && c.better(n, best) {
			best = n
		}
	}
	return best
}
