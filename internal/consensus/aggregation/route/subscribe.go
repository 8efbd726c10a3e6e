package route

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file is the subscriber's side of the shortcut in teller.go.
const (
	// A subscription is repeated every subscribeSlots, and lapses after twice that.
	subscribeSlots = 8
	// A teller is replaced once its sums have missed so many more finalizations than they have met. That leaves time for a handshake.
	tellerLagMax = 6
	// Each replacement of one that is within reach doubles that, so many times at most, for a row with too few online has no teller that does better.
	tellerDoublingsMax = 5
)

// subscription is a node's choice among one row's tellers. It need not know whether that one is dead, slow, full, old or hostile.
type subscription struct {
	lot            uint64
	lag, doublings int
	dueSlot        beacon.Slot // When it is next repeated.
	sentTo         []Peer
}

// subscribes leaves out aggregators, who hear the groups' sums as soon, and must pass the certificate on as theirs.
func (r *Router) subscribes() bool {
	final := func(rank ranking) bool { return slices.Contains(head(rank.final, 2*r.Policy.FinalAggregators), r.Self) }
	return r.hasTellers() && !r.ServesGroup() && !slices.ContainsFunc(r.terms(0), final)
}

// chosenTellers returns a row's for this term, and shortly before the next for that too.
func (r *Router) chosenTellers(row int) (peers []Peer) {
	for _, rank := range r.terms(subscribeSlots) {
		if tellers := rank.tellers[row]; len(tellers) > 0 {
			peers = append(peers, tellers[r.subscriptions[row].lot%uint64(len(tellers))])
		}
	}
	return distinct(peers)
}

// tellersToDial returns those that we send shares to or have subscribed to.
func (r *Router) tellersToDial() []Peer {
	peers := r.tellersBeside(r.Self, dialAheadSlots)
	if r.subscribes() {
		for row := range r.subscriptions {
			peers = append(peers, r.chosenTellers(row)...)
		}
	}
	return peers
}

func (r *Router) keepSubscribing() {
	subscribes := r.subscribes()
	for row := range r.subscriptions {
		s := &r.subscriptions[row]
		if !subscribes {
			s.sentTo = nil
			continue
		}
		chosen := r.chosenTellers(row)
		tellers := r.reachable(chosen)
		if len(tellers) == 0 && len(chosen) > 0 && slices.Equal(chosen, s.sentTo) { // It has just gone.
			r.replaceTeller(row)
		} else if r.slot() >= s.dueSlot || !slices.Equal(tellers, s.sentTo) {
			s.dueSlot, s.sentTo = r.slot()+subscribeSlots, tellers
			r.send(tellers, Message{Purpose: Subscribe})
		}
	}
}

// wantsRowSum reports whether a sum is from a teller of our choice, and could still be news.
func (r *Router) wantsRowSum(from Peer, vote *beacon.Vote) bool {
	if vote.Statement.Kind == beacon.Here || r.certified(vote.Statement) {
		return false
	}
	return slices.ContainsFunc(r.subscriptions, func(s subscription) bool { return slices.Contains(s.sentTo, from) })
}

// judgeTellers is told of each finalization, and whether it was made from their sums. If not, it looks for those that are
// missing, or so small that no honest teller would have sent them.
func (r *Router) judgeTellers(s beacon.Statement, madeFromSums bool) {
	if s.Kind != beacon.Finalize || !r.fresh(s.Slot) || !r.subscribes() {
		return
	}
	var partials []*partial
	if t := r.byKey[tallyKey{statement: s, purpose: RowSum}]; t != nil {
		partials = t.partials
	}
	for row := range r.subscriptions {
		sub := &r.subscriptions[row]
		enough := func(p *partial) bool { return slices.Contains(sub.sentTo, p.peer) && r.isRowsPart(p, row) }
		switch {
		case madeFromSums || slices.ContainsFunc(partials, enough):
			if sub.lag = max(sub.lag-1, 0); sub.lag == 0 {
				sub.doublings = 0
			}
		case sub.lag+1 < tellerLagMax<<sub.doublings:
			if sub.lag++; sub.lag == 1 || sub.lag == tellerLagMax/2 {
				sub.dueSlot = 0 // It may not have been ready for us.
			}
		default:
			r.replaceTeller(row)
		}
	}
}

func (r *Router) replaceTeller(row int) {
	s, others := &r.subscriptions[row], max(len(r.terms(0)[0].tellers[row])-1, 1)
	doublings := s.doublings
	if len(r.reachable(s.sentTo)) > 0 {
		doublings = min(doublings+1, tellerDoublingsMax)
	}
	*s = subscription{lot: s.lot + 1 + r.random.Uint64N(uint64(others)), doublings: doublings}
}

func (r *Router) isRowsPart(p *partial, row int) bool {
	for group, members := range r.roster.groups {
		if group%r.Policy.Rows != row && members.Overlaps(p.vote.Signers) {
			return false
		}
	}
	return p.stake >= r.partOfQuorum(r.rowStake(row), 1)
}
