package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// usurpEveryMs is how often the usurpers look at the honest nodes.
const usurpEveryMs = 20

// usurpation is the state of attackers who try to take rounds from the honest ranks before their own.
//
// They open a round three times. Most nodes vote for the worst block, the bait. The next round's honest ranks are
// shown a better one, and build on that, and a single node is shown the best, so that the second lacks its vote. When
// that node is about to give in, the attackers notarize the bait, and open the next round on it in the same way. Their
// ranks must not count as due just because the bait has been known for so long: nobody could build on it.
//
// If they also silence, they show those honest ranks two better blocks in turn. The first rank builds on both, and
// gossip then has no room for its block on the bait.
type usurpation struct {
	w         *world
	attackers []*node
	honest    []*node
	// votes are the honest ones for each opener.
	votes map[wire.Hash]beacon.Bitmap
	// opened is the last position that they have opened. If bait is not nil, they hold that round.
	opened     beacon.Position
	bait, best *beacon.Block
	heldBack   *node
	sinceMs    uint64

	silences bool
	// lured are to be shown second once they have made more proposals than this.
	lured  map[*node]int
	second *beacon.Block
}

// lure shows each misled node its second parent when it has had time to build on the first.
func (u *usurpation) lure() {
	const buildMs = 90
	for _, to := range u.honest {
		if before, lured := u.lured[to]; lured && to.proposals > before {
			delete(u.lured, to)
			second := u.second
			to.after(buildMs, func() { to.receiveBlock(u.attackers[0], second, core.Fetched) })
		}
	}
}

func (u *usurpation) noteVote(statement beacon.Statement, signers beacon.Bitmap) {
	if u != nil && statement.Kind == beacon.Notarize {
		u.votes[statement.Block] = u.votes[statement.Block].Union(signers)
	}
}

func (u *usurpation) watch() {
	u.w.after(usurpEveryMs, u.watch)
	if bait := u.bait; bait != nil {
		u.lure()
		status := u.heldBack.core.Status()
		holds := status.Wanted == u.best.Header.Hash() && status.Position == bait.Header.Position
		if u.w.nowMs < u.sinceMs+slotMs/2 || holds {
			return
		}
		u.bait = nil
		u.open(bait, u.votes[bait.Header.Hash()])
		return
	}
	status := u.attackers[0].core.Status()
	next := status.Head.Position.NextRound()
	if !u.opened.Less(next) {
		return
	}
	// A round begins for them when they have its first rank, and a quorum has voted in the one before.
	hash := status.Head.Hash()
	if u.host(beacon.Duty{Position: next, Rank: beacon.FirstRank}).conduct.attacks() && u.committee().IsQuorum(u.votes[hash]) {
		u.open(u.w.audit.blocks[hash], u.votes[hash])
	}
}

func (u *usurpation) committee() *beacon.Committee { return u.attackers[0].core.Verifier().Newest() }

// host returns the node that has a duty, which is taken to be in this slot unless it names one.
func (u *usurpation) host(duty beacon.Duty) *node {
	duty.Slot = max(duty.Slot, u.w.clock().SlotAt(u.w.nowMs))
	key := u.attackers[0].core.Status().HeadState.Proposer(u.w.rules, duty)
	return u.w.nodes[slices.IndexFunc(u.w.nodes, func(n *node) bool { return slices.Contains(n.keys, key) })]
}

// ranksBefore returns the hosts of a position's ranks, up to and including the first that is an attacker.
func (u *usurpation) ranksBefore(position beacon.Position) (hosts []*node) {
	for rank := beacon.FirstRank; rank <= beacon.Ranks; rank++ {
		if hosts = append(hosts, u.host(beacon.Duty{Position: position, Rank: rank})); hosts[len(hosts)-1].conduct.attacks() {
			break
		}
	}
	return hosts
}

// open adds to some honest votes for a block as many as its notarization needs, and opens the next round on it.
func (u *usurpation) open(parent *beacon.Block, signers beacon.Bitmap) {
	w, position := u.w, parent.Header.Position.NextRound()
	for _, n := range u.attackers {
		if !u.committee().IsQuorum(signers) {
			signers = signers.Union(u.committee().Pick(n.keys))
		}
	}
	if !u.committee().IsQuorum(signers) {
		return
	}
	ranks := u.ranksBefore(position)
	maker, duty := ranks[len(ranks)-1], beacon.Duty{Position: position, Rank: beacon.Rank(len(ranks))}
	u.opened = position
	maker.receiveBlock(maker, parent, core.Fetched)
	maker.receiveVote(maker, w.vote(parent.Header.Statement(beacon.Notarize), signers))
	made := beacon.Turn(3)
	if u.silences {
		made++
	}
	turn := max(parent.Header.Turn()+1, w.clock().TurnAt(w.nowMs)+1-made)
	best, second, bait := maker.child(parent, duty, turn), maker.child(parent, duty, turn+1), maker.child(parent, duty, turn+made-1)
	misled := u.ranksBefore(position.NextRound())
	busy, decoy := slices.Clone(misled), second
	if u.silences {
		busy, decoy = append(busy, ranks...), maker.child(parent, duty, turn+2)
		u.second, u.lured = second, map[*node]int{}
	}
	idle := slices.IndexFunc(u.honest, func(n *node) bool { return !slices.Contains(busy, n) })
	if best == nil || second == nil || decoy == nil || bait == nil || idle < 0 {
		return
	}
	w.note("the usurpers open %s with rank %d", position, duty.Rank)
	u.bait, u.best, u.heldBack = bait, best, u.honest[idle]
	u.sinceMs = max(w.nowMs, w.clock().TurnStartMs(turn+made-1))
	for _, to := range u.honest {
		shown := []*beacon.Block{bait}
		if to == u.heldBack {
			shown = []*beacon.Block{best, bait}
		} else if slices.Contains(misled, to) {
			shown = []*beacon.Block{decoy, bait}
			if u.silences {
				u.lured[to] = to.proposals
			}
		}
		to.after(1, func() { to.receiveRange(maker, shown) })
	}
}
