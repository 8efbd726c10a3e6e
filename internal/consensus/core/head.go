package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// executingMax is how many blocks the engine is asked for ahead of its answers.
	executingMax = 64
	// blocksPerRank is the lead that a chain needs to beat one whose opener ranks one place before its own.
	blocksPerRank = 4
	// settlingTurns is long enough for some filler to be an honest one; see [Core.isSettling].
	settlingTurns = 16 * beacon.TurnsPerSlot
)

// reach returns the highest position that a child of n could have, and the certificate that the
// child would need, if any (rule 4, "Head").
func (c *Core) reach(n *node) (beacon.Position, *beacon.Vote) {
	cs, position := &c.certificates, n.header.Position
	if cs.closed != nil && cs.closed.header.Position.Era == position.Era && n.descends(cs.closed) {
		return position.NextEra(), cs.closing
	}
	if notarization := cs.notarization(n.opening()); notarization != nil {
		return position.NextRound(), notarization
	}
	return position, nil
}

// better reports whether a beats b as a head (rule 4, "Head"). A block always beats its ancestors.
func (c *Core) better(a, b *node) bool {
	if a == b {
		return false
	}
	reachA, _ := c.reach(a)
	reachB, _ := c.reach(b)
	openerA, openerB := a.opening(), b.opening()
	return cmp.Or(
		reachA.Compare(reachB),
		a.header.Position.Compare(b.header.Position),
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
	from := c.entered.turn + c.patience() + fillerGapTurns
	return from <= c.turn && c.turn < from+settlingTurns
}

// freshness is the turn of a filler in a round that is settling, and otherwise zero.
func (c *Core) freshness(n *node) beacon.Turn {
	if !c.settling || n.header.Opens() || n.header.Position != c.certificates.position {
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

// best returns the best block that passes a test, keeping the incumbent on a tie. If none passes,
// it is the finalized block. Every ancestor of a block that passes must pass.
func (c *Core) best(incumbent *node, passes func(*node) bool) *node {
	if incumbent.cut || !passes(incumbent) {
		incumbent = c.tree.root
	}
	for _, tip := range c.tree.tips {
		if n := tip.last(passes); n != nil && c.better(n, incumbent) {
			incumbent = n
		}
	}
	return incumbent
}

// chooseHead applies rule 4 ("Head") twice: to what is validated, and to what might still be. A pending
// branch is left out of both, so that a made-up terminal block cannot hide a real one (rule 14, "Handoff").
// So are blocks that were taken under a fast clock and whose slots have yet to begin (rule 16, "Clocks"), and
// backups' blocks that are not due.
func (c *Core) chooseHead() {
	defer c.startWindows(c.head)
	c.settling = c.isSettling()
	c.head = c.best(c.head, func(n *node) bool { return n.validated && c.begun(n.header.Slot) && c.isDue(n) })
	viable := func(n *node) bool { return !n.waiting && !n.invalid && c.begun(n.header.Slot) && c.isDue(n) }
	wanted := c.best(c.wanted, func(n *node) bool { return viable(n) && !c.isSuspect(n) })
	if !c.better(wanted, c.head) || c.spoiled.relents(c.turn) && !c.isFirstTry(wanted) {
		if wanted = c.best(c.wanted, viable); c.isSuspect(wanted) {
			wanted = c.longestWaiting(wanted, viable)
		}
	}
	if c.wanted = wanted; !c.better(wanted, c.head) {
		c.wanted = c.head
	}
	c.noteWanted()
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
	if opener == nil || opener.validated || opener.header.Position != c.spoiled.position {
		return false
	}
	return cmp.Or(c.spoiled.first[opener.header.Rank], opener.hash) == opener.hash
}

// noteWanted spoils a rank that replaces its opener before that has been found valid. The engine leaves a fork that is no
// longer wanted, so a series of them, each on a full filler, would take all its time and never have a verdict.
func (c *Core) noteWanted() {
	c.spoiled.moveTo(c.certificates.position)
	opener := c.tree.nodes[c.wanted.opening().Block]
	if opener == nil || opener.header.Position != c.spoiled.position {
		return
	}
	last := &c.spoiled.wanted[opener.header.Rank]
	if n := c.tree.nodes[*last]; !last.IsZero() && n != opener && (n == nil || !n.validated) {
		c.spoiled.add(opener.header.Rank, c.turn)
	}
	*last = opener.hash
	c.spoiled.first[opener.header.Rank] = cmp.Or(c.spoiled.first[opener.header.Rank], opener.hash)
}

// noteFiller reports whether a filler at the node's position is not the first for its slot.
func (c *Core) noteFiller(n *node) (doubled bool) {
	s := &c.spoiled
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
	c.spoiled.moveTo(c.certificates.position)
	for _, tip := range c.tree.tips {
		opener := c.tree.nodes[tip.opening().Block]
		if opener != nil && opener.header.Position == c.spoiled.position && (opener.invalid || opener.waiting) {
			c.spoiled.add(opener.header.Rank, c.turn)
		}
	}
}

// isSuspect reports whether n's opener is another try by a spoiled rank, or n needs a slot's second filler. It is executed
// only while nothing else beats the head, or the node relents. A peer can have a node fetch any number of invalid
// blocks, and honest ones would wait behind them for ever.
func (c *Core) isSuspect(n *node) bool {
	switch {
	case n.header.Position != c.spoiled.position:
		return false
	case n.doubled != nil && !n.doubled.validated:
		return true
	case !c.spoiled.ranks[n.openerRank]:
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

// unvalidated returns the next blocks of the wanted chain that the engine has to judge. No other
// fork is executed, since none would win (rule 15, "Limits").
func (c *Core) unvalidated() []*node {
	first := c.wanted.first(func(n *node) bool { return !n.validated })
	if first == nil {
		return nil
	}
	return c.wanted.span(first.header.Height, executingMax)
}

func (c *Core) requestExecution() {
	for _, n := range c.unvalidated() {
		if n.judgement == unasked {
			n.judgement, n.askedIn = asked, c.turn
			c.execute(n)
		}
	}
}

func (c *Core) execute(n *node) {
	c.emit(Execute{Block: n.ref(), Payload: n.header.Payload, Transition: !n.extends.IsZero()})
}

// retryExecution runs once a slot. Asking about a pending block is what makes the engine look for
// its terminal block.
func (c *Core) retryExecution() {
	for _, n := range c.unvalidated() {
		if n.judgement == postponed {
			n.judgement = unasked
		}
	}
	var again []*node
	for _, tip := range c.tree.tips {
		if n := tip.first(func(n *node) bool { return n.waiting }); n != nil && !slices.Contains(again, n) && c.better(tip, c.head) {
			again = append(again, n)
			c.execute(n)
		}
	}
}

func (e Executed) applyTo(c *Core) error {
	n := c.tree.nodes[e.Block]
	if n == nil || n.judgement == accepted || n.judgement == rejected {
		return nil
	}
	defer c.noteSpoiled()
	switch {
	case e.Verdict == ledger.Valid:
		return c.accept(n, e)
	case e.Verdict == ledger.Invalid:
		n.judge(rejected)
	case e.Verdict == ledger.Syncing && !n.extends.IsZero() && n != c.tree.root:
		n.judge(pending)
	case n.judgement != pending:
		n.judge(postponed)
	}
	return nil
}

// accept takes the engine's word for a payload and its ancestors, but checks a terminal block itself.
func (c *Core) accept(n *node, e Executed) error {
	if !n.extends.IsZero() {
		if e.Terminal == nil || e.Terminal.Hash() != n.extends {
			n.judge(postponed)
			return fmt.Errorf("the engine did not show the work block %s that block %s extends", n.extends.Short(), n.ref())
		}
		if err := c.checkTransition(n, e.Terminal); err != nil {
			n.judge(rejected)
			return fmt.Errorf("block %s: %w", n.ref(), err)
		}
	}
	for n.parent != nil && n.parent.extends.IsZero() && n.parent.judgement < accepted {
		n.judge(accepted)
		n = n.parent
	}
	n.judge(accepted)
	return nil
}

func (e RuleChanged) applyTo(c *Core) error {
	if e.Rule == c.config.Handoff && e.Overruling.Equal(c.config.Overruling) {
		return nil
	}
	c.config.Handoff, c.config.Overruling = e.Rule, e.Overruling
	root := c.tree.root
	for todo := []*node{root}; len(todo) > 0; todo = todo[1:] {
		n := todo[0]
		if !n.header.Payload.IsZero() && (n != root || n.invalid) {
			n.judgement = unasked
		}
		n.inherit()
		todo = append(todo, n.children...)
	}
	return nil
}

// halted says why the node must neither serve nor sign, if it must not. A change of the handoff
// settings can end that.
func (c *Core) halted() string {
	const reason = "the network has switched to stake on a chain that this node holds invalid, most likely because it " +
		"has missed a plan: get the current network file and run `larchmont network install` with it " +
		"(the beacon block of slot %d is final, and this node's handoff rule is %q)"
	if why := c.tooOld(); why != "" {
		return why
	}
	if root := c.tree.root; root.invalid {
		return fmt.Sprintf(reason, root.header.Slot, c.config.Handoff)
	}
	for _, finalization := range c.certificates.finalizations {
		if n := c.tree.nodes[finalization.Statement.Block]; n != nil && n.invalid {
			return fmt.Sprintf(reason, n.first(func(n *node) bool { return n.invalid }).header.Slot, c.config.Handoff)
		}
	}
	if n := c.barredTransition(); n != nil {
		return fmt.Sprintf("the network notarized a handoff on terminal block %s, which this node holds invalid under the handoff rule %q; "+
			"the node goes on by itself if a signed file that it keeps allows that block, and otherwise its operator must "+
			"get the current network file and run `larchmont network install` with it", n.extends, c.config.Handoff)
	}
	return c.halt
}

// barredTransition returns an invalid transition block that the node's position rests on. No chain
// without that block can reach the position, and somebody may hold its finalization already.
func (c *Core) barredTransition() *node {
	cs := &c.certificates
	if reach, _ := c.reach(c.head); cs.highest == nil || !reach.Less(cs.position) {
		return nil
	}
	notarized := c.tree.nodes[cs.highest.Statement.Block]
	if notarized == nil {
		return nil
	}
	if n := notarized.first(func(n *node) bool { return n.invalid }); n != nil && !n.extends.IsZero() {
		return n
	}
	return nil
}
