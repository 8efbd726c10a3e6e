package route

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// An honest peer sends about thirty messages a slot at most. One that keeps up a hundred is dropped.
const (
	floodSlots    = 32
	floodMessages = 100 * floodSlots
)

// Policy holds the sizes that trade latency against cost. Nodes need not agree on it.
type Policy struct {
	// EveryoneHostsMax is the most hosts at which shares go to all of them, which saves a hop.
	EveryoneHostsMax int
	// OneLevelHostsMax is the most hosts that send straight to the final aggregators while all is well.
	OneLevelHostsMax int
	// FinalAggregators and GroupAggregators are how many a sender uses at each level. As many again stand by.
	FinalAggregators, GroupAggregators int
	// GroupGapMs is how long a group aggregator gathers shares before it passes on a group that is not complete.
	GroupGapMs uint64
	// Lanes has group aggregators exchange their sums, which saves a hop. See [Router.lane].
	Lanes bool
	// Downlinks has group aggregators carry blocks to their groups, and certificates to every node. See downlink.go.
	Downlinks bool
	// Rows is how many sums make a certificate by the shortcut in teller.go, which zero turns off. Each row has so many Tellers.
	Rows, Tellers int
	// Fanout is the neighbours to which a node passes gossip.
	Fanout int
}

// DefaultPolicy returns the sizes chosen in journal/vote-routing.md.
func DefaultPolicy() Policy {
	return Policy{
		EveryoneHostsMax: 32, OneLevelHostsMax: 256, FinalAggregators: 4, GroupAggregators: 3, GroupGapMs: 80,
		Lanes: true, Downlinks: true, Rows: 4, Tellers: 8, Fanout: 16,
	}
}

// Config is what a router needs from outside.
type Config struct {
	Self    Peer
	Clock   beacon.Clock
	Policy  Policy
	Checker beacon.Checker
	// Add sums signatures, and fails if one is malformed. Nodes use [bls.Aggregate].
	Add func([]bls.Signature) (bls.Signature, error)
	// Seed chooses the peers for gossip.
	Seed uint64
}

// Router is one node's part in collecting votes. It is not safe for concurrent use.
type Router struct {
	Config
	random *rand.Rand
	nowMs  uint64
	out    Output

	roster  *Roster
	lastEra *endedEra    // Nil until the router has seen an era end.
	round   beacon.Round // Our position in the roster's era.

	neighbours []Peer        // In no meaningful order.
	connected  map[Peer]bool // Neighbours, aggregators and ourselves.
	// heard counts each peer's messages in the present window of floodSlots.
	heard       map[Peer]int
	heardWindow uint64

	casting
	counting
	gossiping
	listening
	downlinks
	exchanging
	telling
	resting
	subscriptions []subscription // By row.
}

// New returns a router at round 0 of the roster's era, with no peers.
func New(config Config, roster *Roster, nowMs uint64) *Router {
	r := &Router{
		Config:    config,
		random:    rand.New(rand.NewPCG(config.Seed, 0)),
		nowMs:     nowMs,
		connected: map[Peer]bool{config.Self: true},
		listening: listening{listeners: make(map[Peer]beacon.Slot), lot: config.Seed},
		downlinks: downlinks{voters: make(map[Peer]beacon.Slot)},
		resting:   resting{restsUntil: make(map[Peer]beacon.Slot)},
		telling:   telling{subscribers: make(map[Peer]beacon.Slot)},
	}
	lots := rand.New(rand.NewPCG(config.Seed, 1))
	for range config.Policy.Rows {
		r.subscriptions = append(r.subscriptions, subscription{lot: uint64(lots.Uint32())})
	}
	r.SetRoster(roster)
	return r
}

// SetTime tells the router when the next events happen.
func (r *Router) SetTime(nowMs uint64) { r.nowMs = nowMs }

// Tick does what has fallen due. Call it every tenth of a slot or so, and at [Router.DueMs].
func (r *Router) Tick() {
	r.prune()
	r.sendGroupsDue()
	r.takeSample()
	r.maybeWiden()
	r.keepListening()
	r.keepSubscribing()
	r.unblock()
	r.exchange()
}

// Take returns the output of the events since the last call.
func (r *Router) Take() Output {
	out := r.out
	r.out = Output{}
	return out
}

// SetRoster takes in newly found hosts, or a new era, which ends all business of the last.
func (r *Router) SetRoster(roster *Roster) {
	previous := r.roster
	r.roster, r.rankings, r.audience = roster, nil, nil
	if previous == nil || previous.committee.Hash() != roster.committee.Hash() {
		r.round, r.pending = 0, nil
		r.lastEra = r.endEra(previous)
		r.counting = newCounting(roster.committee)
		r.gossiping = r.carryOver(previous, roster.committee)
	}
	r.sendPending()
}

// SetRound raises our position within the era. Notarizations raise it too.
func (r *Router) SetRound(round beacon.Round) { r.round = max(r.round, round) }

// SetPeers says whom we can reach: our neighbours, who carry gossip, and those of
// [Router.Wanted] that are connected. What was last sent to a peer that has gone may be lost.
func (r *Router) SetPeers(neighbours, aggregators []Peer) {
	r.greet(slices.DeleteFunc(slices.Clone(neighbours), func(p Peer) bool { return slices.Contains(r.neighbours, p) }))
	r.neighbours = slices.Clone(neighbours)
	clear(r.connected)
	for _, peer := range slices.Concat(neighbours, aggregators, []Peer{r.Self}) {
		r.connected[peer] = true
	}
	for _, own := range r.pending {
		maps.DeleteFunc(own.sentTo, func(peer Peer, _ bool) bool { return !r.connected[peer] })
	}
	r.sendPending()
}

// Receive handles a message, which may be hostile. The router keeps references into it.
func (r *Router) Receive(from Peer, message Message) {
	if err := r.receive(from, message); err != nil {
		r.ban(from, err)
	}
}

func (r *Router) receive(from Peer, message Message) error {
	if err := message.checkShape(); err != nil {
		return err
	}
	if r.floods(from, message.Purpose) {
		return errFlooding
	}
	switch message.Purpose {
	case Listen:
		r.receiveListen(from)
		return nil
	case Subscribe:
		r.receiveSubscribe(from)
		return nil
	default:
	}
	vote := &message.Votes[0]
	if vote.Statement.Position.Era != r.committee().Era {
		return r.receiveOfLastEra(from, message)
	}
	if err := vote.Check(r.committee()); err != nil {
		return err
	}
	switch message.Purpose {
	case Result:
		return r.receiveResult(from, vote)
	case Participation:
		return r.receiveSample(from, vote)
	case Offence:
		return r.receiveOffence(from, &r.offenders, beacon.Evidence{Votes: message.Votes})
	case Offer, Ask:
		r.receiveOffer(from, message.Purpose, vote)
		return nil
	case Shares:
		return r.receiveShares(from, message.Votes)
	case ForTeller, RowSum:
		return r.receiveShortcut(from, message.Purpose, vote)
	default:
		r.answerLateSender(from, vote.Statement)
		return r.receivePartial(from, message.Purpose, vote)
	}
}

func (r *Router) receiveShortcut(from Peer, purpose Purpose, vote *beacon.Vote) error {
	if purpose == ForTeller && r.wantsToTell(from, vote) || purpose == RowSum && r.wantsRowSum(from, vote) {
		return r.receivePartial(from, purpose, vote)
	}
	return nil
}

// floods counts a message against its sender. Evidence, and a host's partials and exchanges, are
// exempt, since attackers can make an honest node pass on many of those.
func (r *Router) floods(from Peer, purpose Purpose) bool {
	// Not counted in slots, because a clock that is set before genesis stays in slot 0.
	if window := r.nowMs / (floodSlots * r.Clock.SlotMs); r.heard == nil || window != r.heardWindow {
		r.heard, r.heardWindow = make(map[Peer]int), window
	}
	if from == r.Self || purpose == Offence || (purpose == ForFinal || purpose >= Offer) && r.roster.byPeer[from] != nil {
		return false
	}
	r.heard[from]++
	return r.heard[from] > floodMessages
}

func (r *Router) committee() *beacon.Committee { return r.roster.committee }

func (r *Router) slot() beacon.Slot { return r.Clock.SlotAt(r.nowMs) }

// send hands a message to the network, or to ourselves if we are among its receivers.
func (r *Router) send(to []Peer, message Message) {
	others := slices.DeleteFunc(slices.Clone(to), func(p Peer) bool { return p == r.Self })
	if len(others) > 0 {
		r.out.Sends = append(r.out.Sends, Send{To: others, Message: message})
	}
	if len(others) < len(to) {
		r.Receive(r.Self, message)
	}
}
