package plumtree

import (
	"cmp"
	"slices"
)

const (
	// routesWaitMs is how long routes wait for a message that is going their way.
	routesWaitMs = 2000
	// prunedMax is several times the origins that there are. Those that restart leave stale ones behind.
	prunedMax = 1 << 14
	// creditMax is how many of a link's latest announcements may be pulled.
	creditMax = 1 << 13
	// pullReserve of a subnet's allowance is kept for pulls. A push is often a duplicate and a pull seldom is, so
	// honest peers that share a subnet get first what they have from nobody else.
	pullReserve = 512
	// narrowUpstreams are enough for a node that is fetching blocks, and neither votes nor answers clients.
	narrowUpstreams = 2
	// A busy node that hears nothing for awayMs was stopped or cut off, though some of its connections may have outlived that.
	awayMs = 8000
	// returnLastsMs bounds a return, since in a stall no node comes to the head, and all may have been cut off.
	returnLastsMs = 30_000
	// settleMs at the head end it. A node first touches the head while its line is still full.
	settleMs = 3000
	// chosenUpstreamsMin places are kept from callers, who can try new identities until they have the lowest ranks.
	chosenUpstreamsMin = 3

	// SourcesMax is how many hosts a coming proposer asks for transfers, beside its peers. If it knows no
	// more than SourcesAllMax it takes those for the whole network, and asks only for their own.
	SourcesMax, SourcesAllMax = 64, 16
	// gatherersMax bounds the links that others can add to a node, or hasten, by asking, which anyone may.
	// One subnet may have subnetGatherersMax of them, so that a few cannot shut the real proposers out.
	gatherersMax, subnetGatherersMax = 32, 2
	askLastsMs                       = 3000
	// lowHopForMs is how long before a proposal low-hop transfers are sent. Older ones get there by themselves.
	lowHopForMs = 2000
	// proposalLateMs is how much later than it expected a host may propose.
	proposalLateMs = 500
)

// An Envelope is a message to be sent.
type Envelope struct {
	To      Peer
	Message *Message
	// Carried says that it goes from a hub to a user. Those of one beat share their message.
	Carried bool
}

// A link is a peer, or a transient host that gathers transfers for a block.
type link struct {
	id          Peer
	isPeer      bool
	chosen      bool // This node picked it.
	subnet      string
	allowance   *allowance // It is nil for a transient host, which is sent only what it gathers.
	rank        uint64
	isUpstream  bool   // It is one of our upstream peers,
	told        bool   // and knows whether it is.
	lazyUntilMs uint64 // It began with every origin pruned, and may push none until then.

	asksQuiet bool
	pruned    map[Origin]struct{}
	credit    int // How many transfers it may pull.
	wants     int // How many of its announcements we are waiting on.
	owes      int // How many of our pulls it has not answered.
	stalls    stalls
	clogged   bool // See clog.go.

	askLapsesMs, proposalMs uint64
	asksLowHop              bool
	askedFrom               string // The subnet of its last request.

	forwards    []*Transfer // Waiting for a full beat.
	next        Message     // What else is waiting.
	routesDueMs uint64
	pressing    bool      // Something in next should not wait for a full beat.
	late        []lateKey // What was shed, oldest first.
}

// An allowance is how many transfers may be relayed whole to the peers of one subnet. It grows by one with each
// that this node accepts. So one peer can have them all, and a crowd under many names can have no more.
type allowance struct{ spentUpTo int }

// spend takes one transfer from a link's allowance, if that leaves so many.
func (r *Router) spend(l *link, leaving int) bool {
	a := l.allowance
	if a.spentUpTo = max(a.spentUpTo, r.accepted-creditMax); a.spentUpTo+leaving >= r.accepted {
		return false
	}
	a.spentUpTo++
	return true
}

// Join adds a peer. Those of lowest rank are the upstream peers, so ranks should be random, but
// the same each time: then one that returns after a cut has its place back.
func (r *Router) Join(id Peer, subnet string, rank uint64, chosen, asksQuiet bool) {
	r.Leave(id)
	l := &link{
		id: id, isPeer: true, subnet: subnet, chosen: chosen, rank: rank, asksQuiet: asksQuiet,
		pruned: map[Origin]struct{}{}, allowance: &allowance{spentUpTo: r.accepted - pullReserve},
	}
	// Callers cannot use up the allowance of a peer that this node chose.
	if i := slices.IndexFunc(r.peers, func(o *link) bool { return o.subnet == subnet && o.chosen == chosen }); i >= 0 {
		l.allowance = r.peers[i].allowance
	}
	r.links[id], r.peers = l, append(r.peers, l)
	r.chooseUpstreams()
}

// Leave removes a peer or a transient host.
func (r *Router) Leave(id Peer) {
	l := r.links[id]
	if l == nil {
		return
	}
	if l.clogged {
		r.cloggedPeers--
	}
	isPeer := l.isPeer
	delete(r.links, id)
	*l = link{id: id} // Offers still point to it.
	r.peers = slices.DeleteFunc(r.peers, func(other *link) bool { return other == l })
	r.transients = slices.DeleteFunc(r.transients, func(other *link) bool { return other == l })
	r.wasAway = r.wasAway || isPeer && len(r.peers) == 0
	r.chooseUpstreams()
}

// SetBehind says whether the node is catching up, and needs its line for blocks. It then makes do with few upstream
// peers: each pushes everything until it is pruned, and on a full line that takes so long that the copies keep it
// full. And it only announces what it hears, since it hears late.
func (r *Router) SetBehind(behind bool) {
	if behind != r.behind {
		r.behind = behind
		r.chooseUpstreams()
	}
}

// SetFarBehind says whether new transfers will be in blocks before the node has caught up. It then has no upstream peers,
// and drops what comes all the same. Its own clients' transfers still go out.
func (r *Router) SetFarBehind(farBehind bool) {
	if farBehind != r.farBehind {
		r.farBehind = farBehind
		r.chooseUpstreams()
	}
}

// IsReturning reports whether the node has lately been far behind, alone or stopped, and has yet to settle at the head. It
// should count as behind meanwhile: it still lacks blocks, all its links may be new, and what it hears is old news to its peers.
func (r *Router) IsReturning(nowMs uint64, atHead bool) bool {
	if r.wasAway || r.farBehind {
		r.wasAway, r.returnsUntilMs = false, nowMs+returnLastsMs
	}
	if !atHead {
		r.settlesMs = nowMs + settleMs
	}
	return nowMs < min(r.returnsUntilMs, r.settlesMs)
}

func (r *Router) chooseUpstreams() {
	slices.SortFunc(r.peers, func(a, b *link) int { return cmp.Compare(a.rank, b.rank) })
	places, kept := r.policy.Upstreams, 0
	if r.farBehind {
		places = 0
	} else if r.behind {
		places = min(places, narrowUpstreams)
	}
	for _, l := range r.peers {
		if l.chosen {
			kept = min(kept+1, chosenUpstreamsMin, places)
		}
	}
	for _, l := range r.peers {
		if l.chosen && kept > 0 {
			kept--
		}
		isUpstream := places > kept
		if isUpstream {
			places--
		}
		if isUpstream != l.isUpstream {
			l.isUpstream, l.told = isUpstream, false
		}
	}
}

// Supply sends a peer transfers that it has asked for by their ids.
func (r *Router) Supply(id Peer, encoded [][]byte) {
	if l := r.links[id]; l != nil {
		for _, e := range encoded {
			l.next.Pushes = append(l.next.Pushes, Push{Encoded: e, Origin: r.origin, Hops: hopsMax, Extra: true})
		}
		l.pressing = true
	}
}

// OwesPushes reports whether some transfer is waiting for a beat to be pushed.
func (r *Router) OwesPushes() bool {
	return r.anyLink(func(l *link) bool { return len(l.next.Pushes) > 0 })
}

// Asked notes that a host is about to propose. For a few seconds it is sent this node's own transfers,
// and just before proposalMs the low-hop ones too.
func (r *Router) Asked(nowMs uint64, by Peer, subnet string, proposalMs uint64) {
	r.noteAsk(nowMs, by, subnet, proposalMs, true)
}

// AskedForOwn is [Router.Asked] by a host that asks the whole network, and so needs no low-hop transfers.
func (r *Router) AskedForOwn(nowMs uint64, by Peer, subnet string, proposalMs uint64) {
	r.noteAsk(nowMs, by, subnet, proposalMs, false)
}

func (r *Router) noteAsk(nowMs uint64, by Peer, subnet string, proposalMs uint64, lowHop bool) {
	r.dismissTransients(nowMs)
	gatherers, ofSubnet := 0, 0
	for _, l := range r.links {
		if l.id != by && nowMs < l.askLapsesMs {
			if gatherers++; l.askedFrom == subnet {
				ofSubnet++
			}
		}
	}
	if gatherers >= gatherersMax || ofSubnet >= subnetGatherersMax {
		return
	}
	l := r.linkTo(by)
	l.askLapsesMs, l.proposalMs, l.askedFrom, l.asksLowHop = nowMs+askLastsMs, proposalMs, subnet, lowHop
}

func (r *Router) dismissTransients(nowMs uint64) {
	r.transients = slices.DeleteFunc(r.transients, func(l *link) bool {
		over := nowMs >= l.askLapsesMs && (l.next.empty() || !slices.Contains(r.hubs, l.id))
		if over {
			delete(r.links, l.id)
		}
		return over
	})
}

func (r *Router) linkTo(id Peer) *link {
	l := r.links[id]
	if l == nil {
		l = &link{id: id, told: true}
		r.links[id], r.transients = l, append(r.transients, l)
	}
	return l
}

// SetHubs names the hosts that are sent this node's own transfers, as its peers are, because coming proposers gather
// from them and they have users.
func (r *Router) SetHubs(ids ...Peer) { r.hubs = ids }

func (l *link) gathersLowHop(nowMs uint64) bool {
	return l.asksLowHop && nowMs < l.proposalMs && l.proposesSoon(nowMs)
}

func (l *link) proposesSoon(nowMs uint64) bool {
	return nowMs < min(l.askLapsesMs, l.proposalMs+proposalLateMs) && l.proposalMs <= nowMs+lowHopForMs
}

// urge pushes a transfer at the next beat of any kind, unless it came that way.
func (l *link) urge(t *Transfer, extra bool) {
	if t.From != l.id {
		l.next.Pushes, l.pressing = append(l.next.Pushes, t.push(extra)), true
	}
}

func (t *Transfer) push(extra bool) Push { return Push{t.key, t.Encoded, t.origin, t.hops, extra} }

// answer serves a pull, and grafts the link for that origin. A peer pulls only what nobody pushed to it
// in time, so its eager peers for the origin have gone or are slow.
func (r *Router) answer(l *link, t *Transfer) {
	if t != nil && t.accepted && l.credit > 0 && !l.clogged && r.spend(l, 0) {
		l.credit--
		delete(l.pruned, t.origin)
		l.urge(t, false)
	}
}

func (l *link) follow(route Route) {
	if !route.Pruned {
		delete(l.pruned, route.Origin)
		return
	}
	if len(l.pruned) == prunedMax {
		clear(l.pruned) // The peer will prune again those that still matter.
	}
	l.pruned[route.Origin] = struct{}{}
}

// route drops what does not fit, since the next rebalancing would say it again.
func (l *link) route(nowMs uint64, route Route) {
	if len(l.next.Routes) == 0 {
		l.routesDueMs = nowMs + routesWaitMs
	}
	if len(l.next.Routes) < listMax {
		l.next.Routes = append(l.next.Routes, route)
	}
}
