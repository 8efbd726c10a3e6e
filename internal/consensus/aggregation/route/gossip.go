package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// resultRounds is how far behind the newest of its kind a certificate is still news.
	resultRounds = 8
	// answersMax is the senders that an aggregator tells of a result itself. Gossip tells the rest.
	answersMax = 256
	// announcedMax a slot keeps a node that is catching up from gossiping all of history.
	announcedMax = 12
	// sampleGainDivisor is the part of the stake that a slot's participation sample must add to those before it. If
	// only the first were passed on, a hostile final aggregator could be first with a thin one, and make most hosts
	// look absent.
	sampleGainDivisor = 8
	// frugalFanout is for the nodes that no final aggregator has reached. One to whom that is news tells all its neighbours.
	frugalFanout = 2
	// onlineSlots is how lately a validator must have been counted to be shown to operators as online.
	onlineSlots = 20
)

// weight is how much of the stake is known to have signed a statement.
type weight uint8

const (
	light    weight = iota
	blocking        // More than 1/3, which matters only for here votes.
	quorum
)

type result struct {
	vote   beacon.Vote
	weight weight
	sentMs uint64 // When it was last gossiped.
}

// gossiping is the router's state as an ordinary node, for one era.
type gossiping struct {
	// results is keyed by statement and not by bytes, since each final aggregator makes a different certificate.
	results map[beacon.Statement]result
	// newest holds the highest certificate of each kind.
	newest        [beacon.Here + 1]beacon.Vote
	announced     int
	announcedIn   beacon.Slot
	sampleSlot    beacon.Slot // The newest that has had a participation sample, of sampleSigners.
	sampleSigners beacon.Bitmap
	onlineUntil   []beacon.Slot // By member.
	offenders     offenders
	sampled       sampled
}

// carryOver begins an era, remembering only who was online.
func (g *gossiping) carryOver(previous *Roster, committee *beacon.Committee) gossiping {
	next := gossiping{
		results:     make(map[beacon.Statement]result),
		onlineUntil: make([]beacon.Slot, committee.Size()),
		offenders:   newOffenders(committee),
	}
	for i, until := range g.onlineUntil {
		if index, stays := committee.Index(previous.committee.Members[i].Key); stays {
			next.onlineUntil[index] = until
		}
	}
	return next
}

// Announce gossips a certificate that the caller has verified, unless it went out
// within the last slot. One from the era before is sent too, for those still in it.
func (r *Router) Announce(certificate beacon.Vote) {
	s := certificate.Statement
	if known := r.results[s]; known.weight == quorum && r.since(known.sentMs) < r.Clock.SlotMs {
		return
	}
	if s.Position.Era == r.committee().Era {
		r.noteResult(certificate)
	}
	if r.mayAnnounce() {
		r.gossip(r.Self, r.Policy.Fanout, single(Result, certificate))
	}
}

// mayAnnounce counts a certificate that may be old against the slot's allowance.
func (r *Router) mayAnnounce() bool {
	if r.announcedIn != r.slot() {
		r.announcedIn, r.announced = r.slot(), 0
	}
	r.announced++
	return r.announced <= announcedMax
}

// Online returns the members whose votes have been seen lately, and their stake.
func (r *Router) Online() (beacon.Bitmap, ledger.Amount) {
	online := beacon.NewBitmap(r.committee().Size())
	for i, until := range r.onlineUntil {
		if r.slot() < until {
			online.Add(i)
		}
	}
	return online, r.committee().Stake(online)
}

func (r *Router) certified(s beacon.Statement) bool { return r.results[s].weight == quorum }

func (r *Router) weigh(vote *beacon.Vote) weight {
	switch stake := r.committee().Stake(vote.Signers); {
	case stake >= r.committee().Quorum():
		return quorum
	case stake >= r.blockingStake():
		return blocking
	}
	return light
}

// stale bounds both the results that we remember and the old ones that a peer can make us verify.
func (r *Router) stale(s beacon.Statement) bool {
	switch s.Kind {
	case beacon.Notarize:
		return s.Position.Round < max(r.round, resultRounds)-resultRounds
	case beacon.Finalize:
		return s.Position.Round < max(r.newest[beacon.Finalize].Statement.Position.Round, resultRounds)-resultRounds
	default:
		return !r.fresh(s.Slot)
	}
}

func (r *Router) pruneResults() {
	maps.DeleteFunc(r.results, func(s beacon.Statement, _ result) bool { return r.stale(s) })
}

func (r *Router) receiveResult(from Peer, vote *beacon.Vote) error {
	if r.certified(vote.Statement) || r.stale(vote.Statement) {
		return nil
	}
	weight := r.weigh(vote)
	if weight == light || weight == blocking && vote.Statement.Kind != beacon.Here {
		return errTooFewSigners
	}
	if weight <= r.results[vote.Statement].weight {
		return nil
	}
	checked, err := r.Checker.Checked(r.committee(), *vote)
	if err != nil {
		return err
	}
	r.acceptResult(from, checked, false)
	return nil
}

func (r *Router) acceptResult(from Peer, checked beacon.CheckedVote, shortcut bool) {
	vote := checked.Vote()
	r.noteResult(vote)
	r.judgeTellers(vote.Statement, shortcut)
	if shortcut {
		r.out.Shortcuts++
	} else {
		r.judgeInformant(from)
	}
	r.out.Aggregates = append(r.out.Aggregates, checked)
	// To a node that is behind, all of its era's certificates are news, and anyone can replay them. If it passed
	// on thousands, its neighbours would ban it for flooding. That goes for those that it makes itself too, since
	// a certificate can be replayed as a partial.
	if r.fresh(vote.Statement.Slot) || r.mayAnnounce() {
		r.passOn(from, vote, shortcut)
	}
	if !r.everyoneAggregates() {
		r.answerSenders(from, vote)
	}
}

func (r *Router) passOn(from Peer, vote beacon.Vote, shortcut bool) {
	amongFew := r.everyoneAggregates() && vote.Statement.Kind != beacon.Here
	fromFinal := amongFew && r.frugal && slices.Contains(r.aggregators(ForFinal), from)
	switch message := single(Result, vote); {
	case fromFinal && from == r.Self:
		r.send(slices.DeleteFunc(r.everyone(), func(peer Peer) bool { return peer == r.Self }), message)
	case fromFinal:
		r.gossip(from, frugalFanout, message)
	case amongFew && from == r.Self:
		r.gossipOwn(message)
	case shortcut && r.width == 0 || r.cameDown(from, vote.Statement):
		r.gossipThinly(message)
	default:
		r.gossip(from, r.Policy.Fanout, message)
	}
}

// answerSenders returns a result down the links that its partials came up, which
// reaches the voters in fewer hops than gossip and starts that in many places.
func (r *Router) answerSenders(from Peer, vote beacon.Vote) {
	var senders []Peer
	for _, purpose := range []Purpose{ForFinal, ForGroup} {
		if t := r.byKey[tallyKey{statement: vote.Statement, purpose: purpose}]; t != nil {
			for _, p := range t.partials {
				if p.peer != from && p.peer != r.Self && len(senders) < answersMax {
					senders = append(senders, p.peer)
				}
			}
		}
	}
	senders = distinct(senders)
	if r.fresh(vote.Statement.Slot) {
		senders = append(senders, slices.DeleteFunc(r.dependants(), func(peer Peer) bool {
			_, answered := slices.BinarySearch(senders, peer)
			return answered || peer == from
		})...)
	}
	r.send(senders, single(Result, vote))
}

// answerLateSender gives a certificate to one who is still voting for it, and so must have missed it.
func (r *Router) answerLateSender(from Peer, s beacon.Statement) {
	if known := r.results[s]; known.weight == quorum && from != r.Self && r.since(known.sentMs) >= r.Clock.SlotMs/2 {
		r.send([]Peer{from}, single(Result, known.vote))
	}
}

// greet tells new neighbours what was gossiped before they came.
func (r *Router) greet(newcomers []Peer) {
	for _, certificate := range r.newest {
		if certificate.Signers != nil && !r.stale(certificate.Statement) {
			r.send(newcomers, single(Result, certificate))
		}
	}
}

func (r *Router) noteResult(vote beacon.Vote) {
	s, weight := vote.Statement, r.weigh(&vote)
	if weight >= r.results[s].weight {
		r.results[s] = result{vote: vote, weight: weight, sentMs: r.nowMs}
	}
	r.noteOnline(&vote)
	if weight < quorum {
		return
	}
	if !s.Position.Less(r.newest[s.Kind].Statement.Position) {
		r.newest[s.Kind] = vote
	}
	if s.Kind == beacon.Notarize {
		r.SetRound(s.Position.Round + 1)
	}
	r.forgetCertified(s)
}

// noteOnline goes by the statement's slot, so that replaying old votes brings nobody back to life.
func (r *Router) noteOnline(vote *beacon.Vote) {
	until := min(vote.Statement.Slot, r.slot()) + onlineSlots
	for i := range vote.Signers.All() {
		r.onlineUntil[i] = max(r.onlineUntil[i], until)
	}
}

// gossip sends a message to some neighbours drawn at random, passing over the one it came from.
func (r *Router) gossip(from Peer, fanout int, message Message) {
	var to []Peer
	for i := 0; i < len(r.neighbours) && len(to) < fanout; i++ {
		drawn := i + r.random.IntN(len(r.neighbours)-i)
		r.neighbours[i], r.neighbours[drawn] = r.neighbours[drawn], r.neighbours[i]
		if r.neighbours[i] != from {
			to = append(to, r.neighbours[i])
		}
	}
	r.send(to, message)
}

// gossipOwn spreads a certificate that every host should be making for itself, and so sends it to only a few of them.
// One that has failed to make it passes it on to all its neighbours, which costs the rest a hop.
func (r *Router) gossipOwn(message Message) {
	r.gossipSparing(message, func(peer Peer) bool { return r.roster.byPeer[peer] != nil })
}

// gossipSparing sends a message to only a few of the neighbours that should have it anyway.
func (r *Router) gossipSparing(message Message, served func(Peer) bool) {
	r.random.Shuffle(len(r.neighbours), func(i, j int) { r.neighbours[i], r.neighbours[j] = r.neighbours[j], r.neighbours[i] })
	count := 0
	r.send(head(slices.DeleteFunc(slices.Clone(r.neighbours), func(peer Peer) bool {
		if !served(peer) {
			return false
		}
		count++
		return count > r.Policy.Fanout/4
	}), r.Policy.Fanout), message)
}

// sampleWanted reports whether the votes of some signers would be news as a participation sample. A certificate
// leaves at two thirds, so it cannot show who is online. Once a slot, final aggregators therefore gossip a late and
// full sum.
func (r *Router) sampleWanted(s beacon.Statement, signers beacon.Bitmap) bool {
	if s.Kind == beacon.Finalize || s.Slot < r.sampleSlot || !r.fresh(s.Slot) {
		return false
	}
	gain := r.committee().Stake(r.sampleSigners.Union(signers)) - r.committee().Stake(r.sampleSigners)
	return s.Slot > r.sampleSlot || gain > r.committee().Total()/sampleGainDivisor
}

// takeSample publishes all that a final aggregator has gathered for one statement, half a slot after it began to.
func (r *Router) takeSample() {
	if r.roster.byPeer[r.Self] == nil {
		return // A listener may hear only some of the hosts.
	}
	for _, t := range r.tallies {
		if t.purpose != ForFinal || t.counted || r.since(t.openedMs) < r.Clock.SlotMs/2 {
			continue
		}
		// A slot has up to eight rounds, so its sample seldom falls on one that stalls. Our operator is told who holds that up.
		s := t.statement
		wanted, stalled := r.sampleWanted(s, t.claimed), s.Kind == beacon.Notarize && s.Position.Round == r.round && r.fresh(s.Slot)
		if !wanted && !stalled {
			continue
		}
		sum := r.sum(t, r.blockingStake())
		if t.counted = sum != nil; t.counted && wanted {
			r.acceptSample(r.Self, *sum.checked)
		} else if t.counted {
			r.out.Samples = append(r.out.Samples, *sum.checked)
		}
	}
}

func (r *Router) receiveSample(from Peer, vote *beacon.Vote) error {
	if !r.sampleWanted(vote.Statement, vote.Signers) {
		return nil
	}
	if r.weigh(vote) == light {
		return errTooFewSigners
	}
	checked, err := r.Checker.Checked(r.committee(), *vote)
	if err != nil {
		return err
	}
	r.acceptSample(from, checked)
	return nil
}

func (r *Router) acceptSample(from Peer, checked beacon.CheckedVote) {
	vote := checked.Vote()
	r.noteOnline(&vote)
	if vote.Statement.Slot > r.sampleSlot {
		r.sampleSlot, r.sampleSigners = vote.Statement.Slot, nil
		r.noteAway(r.sampleSlot)
	}
	r.sampleSigners = r.sampleSigners.Union(vote.Signers)
	r.out.Samples = append(r.out.Samples, checked)
	r.keepSample(&vote)
	r.gossip(from, r.Policy.Fanout/4, single(Participation, vote))
}
