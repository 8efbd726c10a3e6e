package route

import (
	"cmp"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Through the group aggregators a vote takes three hops. Tellers are a shortcut of two:
//
//	host ─▶ every teller of its row ─▶ each teller's subscribers, who add up one sum from every row
//
// A row is several groups. Each teller sends its sum once, when that is the row's part of a quorum, so a subscriber
// needs all the rows. Nothing depends on it: one that lacks a sum gets the certificate from its aggregators, a hop later.
// This file is the teller's side, and subscribe.go the subscriber's.

// subscribersMax leaves room for those of dead tellers. Among 3,200 nodes each has 400.
const subscribersMax = 1024

type telling struct {
	subscribers map[Peer]beacon.Slot // When each one's subscription lapses.
	// audience is the subscribers in the order in which they are told, or nil if they have changed.
	audience []Peer
}

func (r *Router) hasTellers() bool { return r.Policy.Rows > 0 && r.twoLevels() }

// rowTellers ranks a row's tellers. They come from each of its groups in turn, after the aggregators and spares, whose links are
// busy enough.
func (r *Router) rowTellers(rank ranking, row int) (tellers []Peer) {
	for place := range r.Policy.Tellers {
		for group := row; group < groupCount; group += r.Policy.Rows {
			if hosts := rank.groups[group]; len(hosts) > 0 && len(tellers) < r.Policy.Tellers {
				if host := hosts[(2*r.Policy.GroupAggregators+place)%len(hosts)]; !slices.Contains(tellers, host) {
					tellers = append(tellers, host)
				}
			}
		}
	}
	return tellers
}

func (r *Router) rowOf(h *host) int { return h.group % r.Policy.Rows }

// tellersBeside returns the tellers of a peer's row, from a moment ago until some slots ahead.
func (r *Router) tellersBeside(peer Peer, aheadSlots beacon.Slot) (tellers []Peer) {
	h := r.roster.byPeer[peer]
	if h == nil || !r.hasTellers() {
		return nil
	}
	for _, rank := range r.terms(aheadSlots) {
		tellers = append(tellers, rank.tellers[r.rowOf(h)]...)
	}
	return distinct(tellers)
}

// tells reports whether this node is a teller, or soon will be.
func (r *Router) tells() bool {
	return slices.Contains(r.tellersBeside(r.Self, dialAheadSlots), r.Self)
}

// sendToTellers sends a share once only. By the time that it would be sent again, there is no hop left to save.
func (r *Router) sendToTellers(vote beacon.Vote) {
	if vote.Statement.Kind != beacon.Here && !r.certified(vote.Statement) {
		r.send(r.reachable(r.tellersBeside(r.Self, overlapSlots)), single(ForTeller, vote))
	}
}

// wantsToTell reports whether a share could still count toward a sum of ours. Only its own host may send it.
func (r *Router) wantsToTell(from Peer, vote *beacon.Vote) bool {
	sender, t := r.roster.byPeer[from], r.byKey[tallyKey{statement: vote.Statement, purpose: ForTeller}]
	if sender == nil || vote.Statement.Kind == beacon.Here || r.certified(vote.Statement) || t != nil && t.enough {
		return false
	}
	return r.tells() && r.rowOf(sender) == r.rowOf(r.roster.byPeer[r.Self]) && sender.members.Covers(vote.Signers)
}

// rowPart is our row's part of a quorum. A hundredth is added, since tellers may not know of quite the same hosts.
func (r *Router) rowPart() ledger.Amount {
	stake := r.rowStake(r.rowOf(r.roster.byPeer[r.Self]))
	return min(r.partOfQuorum(stake, 1.01)+1, stake)
}

func (r *Router) rowStake(row int) (stake ledger.Amount) {
	for group := row; group < groupCount; group += r.Policy.Rows {
		stake += r.roster.groupStake[group]
	}
	return stake
}

// maybeTell sends the row's sum if it is enough. Nodes without validators wait for no notarization.
func (r *Router) maybeTell(t *tally) {
	if t.enough || !r.tells() {
		return
	}
	sum := r.sum(t, r.rowPart())
	if t.enough = sum != nil; !t.enough {
		return
	}
	if r.audience == nil {
		r.audience = slices.SortedFunc(maps.Keys(r.subscribers), r.mostAwaitedFirst)
	}
	audience := r.audience
	if firstOther := slices.IndexFunc(audience, func(p Peer) bool { return r.roster.byPeer[p] == nil }); firstOther >= 0 && t.statement.Kind == beacon.Notarize {
		audience = audience[:firstOther]
	}
	r.send(audience, single(RowSum, sum.vote))
}

// mostAwaitedFirst orders subscribers by stake. Every teller has the same order, or each node would be late in some row's.
func (r *Router) mostAwaitedFirst(a, b Peer) int {
	stake := func(peer Peer) ledger.Amount {
		if h := r.roster.byPeer[peer]; h != nil {
			return h.stake
		}
		return 0
	}
	return cmp.Or(cmp.Compare(stake(b), stake(a)), cmp.Compare(a, b))
}

// receiveSubscribe keeps a quarter of the places for hosts, since other names can be made up at will.
func (r *Router) receiveSubscribe(from Peer) {
	room := subscribersMax
	if r.roster.byPeer[from] == nil {
		room -= subscribersMax / 4
	}
	_, known := r.subscribers[from]
	if !known {
		if len(r.subscribers) >= room || !r.tells() {
			return
		}
		r.audience = nil
	}
	r.subscribers[from] = r.slot() + 2*subscribeSlots
}

func (r *Router) pruneSubscribers() {
	before := len(r.subscribers)
	if maps.DeleteFunc(r.subscribers, func(_ Peer, lapses beacon.Slot) bool { return lapses <= r.slot() }); len(r.subscribers) < before {
		r.audience = nil
	}
}

// OnlyForSums returns the peers whose links to us are for the shortcut. A proposer sends its block over every other link.
func (r *Router) OnlyForSums() []Peer {
	peers := slices.AppendSeq(r.tellersToDial(), maps.Keys(r.subscribers))
	if r.tells() {
		row := r.rowOf(r.roster.byPeer[r.Self])
		for _, h := range r.roster.hosts {
			if r.rowOf(h) == row {
				peers = append(peers, h.peer)
			}
		}
	}
	return slices.DeleteFunc(distinct(peers), func(peer Peer) bool {
		_, votes := r.voters[peer]
		return votes || r.MayBeHub(peer)
	})
}
