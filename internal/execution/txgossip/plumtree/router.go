package plumtree

import "slices"

const (
	// keptMs lets a peer on a slow link pull what it was announced.
	keptMs = 6000
	// keptMax is enough for 10,000 transfers a second. A large transaction counts for several; see [weightOf].
	keptMax = 1 << 15
	// compareAfterMs after a transfer arrives, its upstream peers are compared. If the pool refused it, it is forgotten
	// after refusedMs, which is before its origin sends it again: it gets a second hearing.
	compareAfterMs = 1000
	refusedMs      = 2000
	// offersMax leaves room for every upstream peer beside the transient hosts of a coming proposer.
	offersMax = 24
)

// Peer names a host.
type Peer string

// Policy holds what the lab varies.
type Policy struct {
	// Upstreams is how many peers offer a node the transfers of others.
	Upstreams int
	// EagerPeers is how many of those push each origin's.
	EagerPeers int
	// LowHopPercent is the share of a node's transfers that count as low-hop.
	LowHopPercent int
	// KeptMax bounds the transfers that are kept for peers. It must cover three seconds or so.
	KeptMax int
	// A node sheds routes while it sends more than both of these: so many bytes a second, and so many tenths
	// of a copy of all transfers.
	UploadBytesMin, UploadTenths int
}

// DefaultPolicy is what nodes run. journal/transfer-relay.md compares it with others.
func DefaultPolicy() Policy {
	return Policy{Upstreams: 8, EagerPeers: 2, LowHopPercent: 8, KeptMax: keptMax, UploadBytesMin: 3_000_000, UploadTenths: 40}
}

// A Router is one node's part in spreading transfers. Its times are milliseconds on any clock that
// never goes back. It is not safe for concurrent use.
type Router struct {
	policy Policy
	origin Origin

	links      map[Peer]*link
	peers      []*link // In order of rank.
	transients []*link // Coming proposers that are not peers, and hubs while they are owed something.
	hubs       []Peer
	accepted   int // Counts the transfers of other nodes that the pool has taken.
	behind     bool
	farBehind  bool

	cloggedPeers   int
	wasAway        bool // Since IsReturning was called it has lost its last peer, or a long silence has ended.
	returnsUntilMs uint64
	settlesMs      uint64

	kept     map[Key]*Transfer
	byAge    []*Transfer // Oldest first.
	compared int         // How many of byAge are past compareAfterMs,
	reheard  int         // and how many past refusedMs.
	arrivals []*Transfer
	// keptWeight and waiting are the weights of byAge and of arrivals.
	keptWeight, waiting int
	store               store

	wanted     map[Key]*want
	pulls      [pullRounds + 1][]*want // By how often they have been pulled, and then by age.
	forgivesMs uint64
	loss       loss

	rebalancing rebalancing
	hopCounts   hopCounts
	pace        pace
	upload      upload
	carrier     carrier
}

// A Transfer is one that this node has lately seen. Its exported fields never change.
type Transfer struct {
	Encoded []byte
	// From is who pushed it first.
	From Peer

	key        Key
	arrivedMs  uint64
	offers     []offer // In order of arrival. Dropped once it has settled.
	origin     Origin
	hops       uint8
	accepted   bool
	refused    bool
	rebalanced bool // It chose its origin's eager peers, and found enough.
}

// An offer is a peer's first mention of a transfer.
type offer struct {
	by   *link
	atMs uint32 // Wraps, so only differences count.
	// routed means that it was pushed as every transfer of its origin is.
	routed    bool
	delivered bool
	pulled    bool
}

// New returns a router without peers. The origin should be drawn at random.
func New(policy Policy, origin Origin) *Router {
	return &Router{
		policy: policy, origin: origin, links: map[Peer]*link{}, kept: map[Key]*Transfer{}, wanted: map[Key]*want{},
		rebalancing: rebalancing{given: map[Origin]uint64{}},
	}
}

// Receive takes a message, and returns how many of its pushes were not needed. A host that is not a peer can only push.
func (r *Router) Receive(nowMs uint64, from Peer, m *Message) (duplicates int) {
	if r.age(nowMs); r.farBehind {
		m.Pushes, m.Announced = nil, nil
	}
	l := r.links[from]
	if l != nil && !l.isPeer {
		l = nil
	}
	for i := range m.Pushes {
		if !r.takePush(nowMs, from, l, &m.Pushes[i]) {
			duplicates++
		}
	}
	if l == nil {
		return duplicates
	}
	r.hear(nowMs, l)
	l.asksQuiet = m.Quiet
	for _, key := range m.Announced {
		if t := r.kept[key]; t == nil {
			r.want(nowMs, l, key)
		} else if t.offers != nil {
			t.offers, _ = noteOffer(t.offers, offer{by: l, atMs: uint32(nowMs)})
		}
	}
	for _, key := range m.Pulled {
		r.answer(l, r.kept[key])
	}
	for _, route := range m.Routes {
		l.follow(route)
	}
	return duplicates
}

func (r *Router) takePush(nowMs uint64, from Peer, l *link, p *Push) (isNew bool) {
	t := r.kept[p.Key]
	// What is supplied on request is heard again at once, since a block may have funded it since it was refused.
	if isNew = t == nil || t.refused && p.Extra && p.Hops == hopsMax; isNew {
		t = r.store.transfer(p.Encoded)
		t.From, t.key, t.origin, t.hops, t.offers = from, p.Key, p.Origin, min(p.Hops+1, hopsMax), r.fulfil(p.Key)
		r.keep(nowMs, t)
		r.arrivals, r.waiting = append(r.arrivals, t), r.waiting+weightOf(t)
		if r.hopCounts.isLowHop(t.hops) {
			r.pace.mayRush(nowMs)
		}
	}
	// A push under another origin says nothing about who should push this one's.
	routed := !p.Extra && p.Origin == t.origin
	switch {
	case l == nil:
	case t.offers != nil:
		var o *offer
		if t.offers, o = noteOffer(t.offers, offer{by: l, atMs: uint32(nowMs)}); o != nil {
			if o.pulled && !o.delivered {
				l.owes = max(0, l.owes-1)
			}
			o.delivered, o.routed = true, o.routed || routed
		}
	case t.rebalanced && routed:
		l.route(nowMs, Route{t.origin, true})
	}
	return isNew
}

// noteOffer adds an offer unless its peer has made one, and returns that peer's if there was room.
func noteOffer(offers []offer, o offer) ([]offer, *offer) {
	if i := indexOf(offers, o.by); i >= 0 {
		return offers, &offers[i]
	}
	if len(offers) == offersMax {
		return offers, nil
	}
	offers = append(offers, o)
	return offers, &offers[len(offers)-1]
}

func indexOf(offers []offer, by *link) int {
	return slices.IndexFunc(offers, func(o offer) bool { return o.by == by })
}

// weightOf counts a transfer as one, and a larger transaction as the transfers whose room it takes.
func weightOf(t *Transfer) int { return 1 + len(t.Encoded)/(transferBytesMax+1) }

// Waiting is the weight of the arrivals that have not been taken. The caller bounds it, by holding senders back.
func (r *Router) Waiting() int { return r.waiting }

// TakeArrivals returns the transfers that are new since the last call, for the caller to judge.
func (r *Router) TakeArrivals() []*Transfer {
	r.waiting = 0
	return shift(&r.arrivals, len(r.arrivals))
}

// Accept passes on an arrival that is valid and was new to the pool.
func (r *Router) Accept(nowMs uint64, t *Transfer) {
	t.accepted = true
	r.hopCounts.count(t.hops, r.policy.LowHopPercent)
	r.accepted++
	r.upload.copyBytes += len(t.Encoded)
	r.noteForUsers(t)
	early := r.hopCounts.isEarly(t.hops, t.key^Key(r.origin))
	for _, links := range [][]*link{r.peers, r.transients} {
		for _, l := range links {
			if early && l.gathersLowHop(nowMs) {
				l.urge(t, true)
			} else if l.isPeer && !l.asksQuiet && !l.clogged {
				l.forwards = append(l.forwards, t)
			}
		}
	}
}

// Refuse notes that the pool did not want an arrival, though it may later.
func (r *Router) Refuse(t *Transfer) { t.refused = true }

// Publish sends a transfer, with this node as its origin, to every peer and coming proposer, and to its hubs.
func (r *Router) Publish(nowMs uint64, encoded []byte) {
	key := KeyOf(encoded)
	t := &Transfer{Encoded: encoded, key: key, origin: r.ownOrigin(key), accepted: true}
	if r.kept[t.key] == nil {
		r.keep(nowMs, t)
		r.hopCounts.count(0, r.policy.LowHopPercent)
		r.upload.copyBytes, r.upload.ownBytes = r.upload.copyBytes+len(encoded), r.upload.ownBytes+len(encoded)
	}
	r.pace.mayRushOwn(nowMs)
	r.noteForUsers(t)
	for _, hub := range r.hubs {
		r.linkTo(hub)
	}
	for place, l := range r.peers {
		if r.shedsOwn(place, t.origin) {
			l.announceLate(nowMs, t)
		} else if !r.skipsOwn(place, key) {
			l.pushOwn(nowMs, t.push(false))
		}
	}
	for _, l := range r.transients {
		if !r.upload.shedsOwn(l, t.origin) {
			l.pushOwn(nowMs, t.push(true))
		}
	}
}

func (l *link) pushOwn(nowMs uint64, p Push) {
	l.next.Pushes, l.pressing = append(l.next.Pushes, p), l.pressing || l.proposesSoon(nowMs)
}

func (r *Router) keep(nowMs uint64, t *Transfer) {
	t.arrivedMs = nowMs
	r.kept[t.key] = t
	r.byAge, r.keptWeight = append(r.byAge, t), r.keptWeight+weightOf(t)
	r.pace.seen++
}

// age moves transfers through the stages of their stay, early if there are too many.
func (r *Router) age(nowMs uint64) {
	surplus := 0
	for weight := r.keptWeight; weight > r.policy.KeptMax; surplus++ {
		weight -= weightOf(r.byAge[surplus])
	}
	past := func(i int, stayMs uint64) bool {
		return i < len(r.byAge) && (i < surplus || r.byAge[i].arrivedMs+stayMs <= nowMs)
	}
	for ; past(r.compared, compareAfterMs); r.compared++ {
		t := r.byAge[r.compared]
		if t.accepted && len(t.offers) > 0 && r.rebalancing.due(nowMs, t.origin) {
			r.rebalance(nowMs, t)
		}
		r.store.takeBack(t.offers)
		t.offers = nil
	}
	for ; past(r.reheard, refusedMs); r.reheard++ {
		if t := r.byAge[r.reheard]; t.refused {
			r.forget(t)
		}
	}
	gone := 0
	for ; past(gone, keptMs); gone++ {
		r.forget(r.byAge[gone])
		r.keptWeight -= weightOf(r.byAge[gone])
	}
	clear(shift(&r.byAge, gone))
	r.compared, r.reheard = r.compared-gone, r.reheard-gone
}

func (r *Router) forget(t *Transfer) {
	if r.kept[t.key] == t {
		delete(r.kept, t.key)
	}
}
