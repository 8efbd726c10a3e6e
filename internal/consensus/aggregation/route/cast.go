package route

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

const (
	// termSlots is how long aggregators serve. A handshake takes seconds on a slow
	// link, so duty changes seldom, and the next term's links are made ahead.
	termSlots = 512
	// dialAheadSlots is how long before a term its aggregators are dialled.
	dialAheadSlots = 64
	// overlapSlots is how long both terms' aggregators are used either side of the change, for clocks differ.
	overlapSlots = 2

	// Width counts a sender's steps away from the cheapest routing: 1 doubles its aggregators, and
	// widthMax adds the reserves, and the exchange for the votes that those leave unanswered too.
	widthMax = 2
	// The reserves are the hosts ranked after the usual aggregators. They serve in shifts of shiftSlots,
	// so that silencing any fixed few only delays finality, and yet a sender holds few connections.
	shiftSlots = 16
	// calmSlots is how long all must go well before the width falls by one.
	calmSlots = 32

	pendingMax = 16
)

// casting is the router's state as a sender.
type casting struct {
	pending  []*ownVote         // Oldest first.
	rankings map[uint64]ranking // By term, for the present roster.

	pressed, frugal bool // See [Router.SetPressure].

	width      int
	widenedMs  uint64 // When the width last rose.
	retriedMs  uint64 // When votes were last found unanswered.
	narrowedMs uint64
}

// ownVote is a share of ours that no certificate has answered yet.
type ownVote struct {
	vote   beacon.Vote
	castMs uint64
	sentTo map[Peer]bool
}

// Cast sends our validators' share, and sends it again until a certificate makes it needless.
func (r *Router) Cast(vote beacon.Vote) {
	if vote.Check(r.committee()) != nil {
		return // Signed for an era that has since closed.
	}
	if own := r.awaited(vote.Statement); own != nil {
		if vote.Signers.Count() > own.vote.Signers.Count() { // A key's probation has ended since.
			own.vote = vote
		}
		clear(own.sentTo)
		r.sendOwn(own)
		return
	}
	own := &ownVote{vote: vote, castMs: r.nowMs, sentTo: make(map[Peer]bool)}
	// A slow voter's share is still sent, since it counts in the participation sample, but nothing more is awaited.
	if !r.certified(vote.Statement) {
		r.pending = append(r.pending[max(len(r.pending)-pendingMax+1, 0):], own)
	}
	r.sendToTellers(vote)
	r.sendOwn(own)
}

func (r *Router) awaited(statement beacon.Statement) *ownVote {
	for _, own := range r.pending {
		if own.vote.Statement == statement {
			return own
		}
	}
	return nil
}

// Wanted returns the peers to stay connected to: present, spare and coming aggregators.
func (r *Router) Wanted() []Peer {
	var wanted []Peer
	switch {
	case r.roster.byPeer[r.Self] == nil && !r.listens():
		return distinct(append(r.informants(), r.tellersToDial()...))
	case r.everyoneAggregates():
		wanted = r.allHosts()
	default:
		for _, rank := range r.terms(dialAheadSlots) {
			relays := r.candidates(rank.group, r.Policy.GroupAggregators)
			if r.twoLevels() {
				wanted = append(wanted, relays...)
			}
			if !r.twoLevels() || r.aggregatingGroup() || slices.Contains(relays, r.Self) {
				wanted = append(wanted, r.candidates(rank.final, r.Policy.FinalAggregators)...)
			}
			if r.twoLevels() && r.Policy.Lanes && (r.aggregatingGroup() || slices.Contains(head(rank.group, r.Policy.GroupAggregators), r.Self)) {
				for _, group := range rank.groups {
					wanted = append(wanted, head(group, 2*r.Policy.GroupAggregators)...)
				}
			}
		}
		wanted = slices.Concat(wanted, r.partners, r.proposersToDial(), r.tellersToDial())
	}
	return slices.DeleteFunc(distinct(wanted), func(p Peer) bool { return p == r.Self })
}

// OnDuty names one validator of each host that this node would now send votes to, if all were up.
func (r *Router) OnDuty() (keys []bls.PublicKey) {
	onDuty := r.allHosts()
	if !r.everyoneAggregates() {
		onDuty = nil
		for _, rank := range r.terms(0) {
			if onDuty = append(onDuty, head(rank.final, r.Policy.FinalAggregators)...); r.twoLevels() {
				onDuty = append(onDuty, head(rank.group, r.Policy.GroupAggregators)...)
			}
		}
	}
	for _, peer := range distinct(onDuty) {
		for index := range r.roster.byPeer[peer].members.All() {
			keys = append(keys, r.committee().Members[index].Key)
			break
		}
	}
	return keys
}

// Width returns how many steps this node has widened its delivery; 0 while all is well.
func (r *Router) Width() int { return r.width }

func (r *Router) everyoneAggregates() bool {
	return r.roster.expectedHosts() <= r.Policy.EveryoneHostsMax
}

// SetPressure says whether the node is short of processor time. If so it is frugal, unless its votes are urgent: where hosts
// are few it sends its shares only to the final aggregators, who answer everyone. That takes a hop more, and a third of the messages.
func (r *Router) SetPressure(pressed, urgent bool) { r.pressed, r.frugal = pressed, pressed && !urgent }

func (r *Router) twoLevels() bool {
	return r.roster.expectedHosts() > r.Policy.OneLevelHostsMax
}

func (r *Router) widened(aggregators int) int { return aggregators << min(r.width, 1) }

// candidates returns those of a ranking that we may soon send to, if we usually send to that many.
func (r *Router) candidates(ranked []Peer, usual int) []Peer {
	return slices.Concat(
		head(ranked, r.widened(usual)+usual),
		r.reserves(ranked, usual, r.slot()),
		r.reserves(ranked, usual, r.slot()+shiftSlots/4),
	)
}

// reserves returns the shift of a ranking that serves in a slot, if we have widened that far.
func (r *Router) reserves(ranked []Peer, usual int, slot beacon.Slot) []Peer {
	size := 2 * usual
	if r.width < widthMax || len(ranked) <= size {
		return nil
	}
	shifts := beacon.Slot((len(ranked) - 1) / size)
	return head(ranked[size*(1+int(slot/shiftSlots%shifts)):], size)
}

func (r *Router) allHosts() []Peer {
	peers := make([]Peer, len(r.roster.hosts))
	for i, h := range r.roster.hosts {
		peers[i] = h.peer
	}
	return peers
}

// terms returns the rankings in force from a moment ago until some slots ahead: one or two.
func (r *Router) terms(aheadSlots beacon.Slot) []ranking {
	first := uint64(max(r.slot(), overlapSlots)-overlapSlots) / termSlots
	last := uint64(r.slot()+aheadSlots) / termSlots
	if r.rankings == nil || len(r.rankings) > 4 {
		r.rankings = make(map[uint64]ranking)
	}
	group := 0
	if self := r.roster.byPeer[r.Self]; self != nil {
		group = self.group
	}
	var terms []ranking
	for term := first; term <= last; term++ {
		if _, ranked := r.rankings[term]; !ranked {
			rank := r.roster.rank(r.Checker.BeaconID, term, group)
			for row := range r.Policy.Rows {
				rank.tellers = append(rank.tellers, r.rowTellers(rank, row))
			}
			r.rankings[term] = rank
		}
		terms = append(terms, r.rankings[term])
	}
	return terms
}

// aggregators returns the best group aggregators or final aggregators that we can reach now. Passing
// over the dead costs no agreement: every sender passes over the same ones.
func (r *Router) aggregators(purpose Purpose) (chosen []Peer) {
	for _, rank := range r.terms(overlapSlots) {
		candidates, usual := rank.final, r.Policy.FinalAggregators
		if purpose == ForGroup {
			candidates, usual = rank.group, r.Policy.GroupAggregators
		}
		count := r.widened(usual)
		chosen = append(chosen, r.fittest(r.reachable(head(candidates, count+usual)), count)...)
		chosen = append(chosen, r.reachable(r.reserves(candidates, usual, r.slot()))...)
	}
	return distinct(chosen)
}

func (r *Router) reachable(peers []Peer) []Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !r.connected[p] })
}

// destination returns where our shares go at present.
func (r *Router) destination() ([]Peer, Purpose) {
	switch {
	case r.everyoneAggregates() && (!r.frugal || r.width == widthMax):
		return r.everyone(), ForFinal
	case r.twoLevels():
		return r.aggregators(ForGroup), ForGroup
	}
	return r.aggregators(ForFinal), ForFinal
}

func (r *Router) sendPending() {
	// Counting our own share can answer a vote, and so change the list.
	for _, own := range slices.Clone(r.pending) {
		if r.timely(own.vote.Statement) {
			r.sendOwn(own)
		}
	}
}

func (r *Router) sendOwn(own *ownVote) {
	to, purpose := r.destination()
	to = slices.DeleteFunc(to, func(p Peer) bool { return own.sentTo[p] })
	for _, peer := range to {
		own.sentTo[peer] = true
	}
	r.send(to, single(purpose, own.vote))
}

// forgetCertified forgets the votes that a certificate has made needless.
func (r *Router) forgetCertified(certified beacon.Statement) {
	r.pending = slices.DeleteFunc(r.pending, func(own *ownVote) bool {
		cast := own.vote.Statement
		if cast.Kind == beacon.Here {
			return certified.Kind == beacon.Here && certified.Slot >= cast.Slot || cast.Position.Round < r.round
		}
		return certified.Kind == cast.Kind && !certified.Position.Less(cast.Position)
	})
}

// maybeWiden sends unanswered votes again, and to more aggregators the longer
// that lasts. A finalize too old to send still counts as unanswered, or
// aggregators that passed on only notarizations would never be gone round.
func (r *Router) maybeWiden() {
	r.pending = slices.DeleteFunc(r.pending, func(own *ownVote) bool {
		cast := own.vote.Statement
		return cast.Kind != beacon.Finalize && !r.timely(cast) || cast.Kind == beacon.Notarize && cast.Position.Round < r.round
	})
	timeoutMs := r.timeoutMs()
	if len(r.pending) == 0 || r.since(r.pending[0].castMs) < timeoutMs {
		if r.width > 0 && r.since(max(r.retriedMs, r.narrowedMs)) >= calmSlots*r.Clock.SlotMs {
			r.width, r.narrowedMs = r.width-1, r.nowMs
		}
		return
	}
	if r.since(r.retriedMs) < timeoutMs {
		return
	}
	r.retriedMs = r.nowMs
	trialMs := 2 * timeoutMs // A step is given time to make its links before it is judged.
	if r.width < widthMax && r.since(r.widenedMs) >= trialMs {
		r.width, r.widenedMs = r.width+1, r.nowMs
	}
	for _, own := range r.pending {
		if own.vote.Statement.Kind != beacon.Here || own == r.pending[len(r.pending)-1] {
			clear(own.sentTo)
		}
	}
	r.sendPending()
}

// timeoutMs is how long a vote may go unanswered before more is tried. A node under pressure takes the other voters to be as slow
// as it is, and more messages would only slow them further.
func (r *Router) timeoutMs() uint64 {
	if r.pressed {
		return r.Clock.SlotMs * 3
	}
	return r.Clock.SlotMs * 3 / 2
}

// since measures either way, so that a clock set back does not stop the timers.
func (r *Router) since(timeMs uint64) uint64 { return max(r.nowMs, timeMs) - min(r.nowMs, timeMs) }

func head(peers []Peer, count int) []Peer { return peers[:min(count, len(peers))] }

func distinct(peers []Peer) []Peer {
	slices.Sort(peers)
	return slices.Compact(peers)
}
