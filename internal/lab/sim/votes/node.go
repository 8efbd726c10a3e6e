package votes

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// node stands in for package aggregation's loop and for the consensus core.
type node struct {
	world   *world
	index   int
	peer    route.Peer
	members beacon.Bitmap // Nil unless it is a host.
	conduct Conduct       // Empty if honest.
	forges  bool
	starved bool
	router  *route.Router

	neighbours []route.Peer
	links      map[route.Peer]duration // When each dialled aggregator is, or will be, connected.
	dialled    []route.Peer            // Those of them that are wanted and connected.
	banned     map[route.Peer]bool

	clock    duration // Runs ahead of the world's while the node is busy.
	sentAt   duration // When its uplink is next free.
	wakeMs   uint64   // The group aggregator deadline for which an event exists.
	cost     cost
	widthMax int

	notarizedAt, finalAt []duration // By round.
	groups               map[beacon.Statement][]groupAggregate
}

type cost struct {
	busy                    duration
	messages, bytes, checks int
	guests                  int // Hosts that have dialled this node.
}

func (n *node) honest() bool { return n.conduct == "" }

func (n *node) spend(work duration) { n.clock, n.cost.busy = n.clock+work, n.cost.busy+work }

func (n *node) do(work func()) {
	if n.starved && n.clock < n.world.now {
		n.clock = n.world.now + duration(n.world.random.ExpFloat64()*float64(n.world.StarvedWait))
	}
	n.clock = max(n.clock, n.world.now)
	n.router.SetTime(uint64(n.clock.Milliseconds()))
	work()
	for n.act(n.router.Take()) {
	}
	if dueMs, due := n.router.DueMs(); due && dueMs != n.wakeMs {
		n.wakeMs = dueMs
		n.world.at(max(n.world.now, duration(dueMs)*time.Millisecond), n, func() {
			n.wakeMs = 0
			n.router.Tick()
		})
	}
}

// act carries out a router's output, and reports whether that may have made more.
func (n *node) act(out route.Output) bool {
	for _, send := range out.Sends {
		if n.world.Design == Gossiped && n.isGroupAggregate(send.Message) {
			n.gossipGroup(n, newGroupAggregate(n.world, send.Message))
			continue
		}
		for _, peer := range send.To {
			n.send(peer, send.Message, func(to *node) { to.router.Receive(n.peer, send.Message) })
		}
	}
	for _, ban := range out.Bans {
		banned := n.world.byPeer[ban.Peer]
		if banned.honest() {
			n.fail("banned honest node %s: %v", ban.Peer, ban.Reason)
		}
		n.banned[ban.Peer], banned.banned[n.peer] = true, true
	}
	for _, certificate := range out.Aggregates {
		n.learn(certificate.Vote())
	}
	return len(out.Sends)+len(out.Aggregates) > 0
}

func (n *node) send(peer route.Peer, message route.Message, receive func(to *node)) {
	to := n.world.byPeer[peer]
	size := packetBytes + messageBytes
	for _, vote := range message.Votes {
		size += voteBytes + len(vote.Signers)
	}
	jammed := n.world.Rest == Jammed && (message.Purpose == route.ForFinal || message.Purpose == route.ForGroup || message.Purpose == route.ForTeller)
	n.transmit(to, size, to.honest() && !n.banned[peer] && !jammed, receive)
}

func (n *node) transmit(to *node, size int, heard bool, receive func(to *node)) {
	n.spend(sendPrice)
	n.cost.messages++
	n.cost.bytes += size
	if n.sentAt = max(n.sentAt, n.clock); n.world.UplinkMbit > 0 {
		n.sentAt += duration(size) * 8 * time.Microsecond / duration(n.world.UplinkMbit)
	}
	if !heard {
		return
	}
	n.world.at(n.sentAt+n.world.delay(n, to), to, func() {
		to.spend(receivePrice)
		to.cost.messages++
		to.cost.bytes += size
		receive(to)
	})
}

func (n *node) tick() {
	n.world.at(n.world.now+tickEvery, n, n.tick)
	if n.honest() {
		n.router.Tick()
		n.widthMax = max(n.widthMax, n.router.Width())
	}
	gone := func(peer route.Peer) bool { return n.banned[peer] }
	n.dialled = slices.DeleteFunc(n.router.Wanted(), func(peer route.Peer) bool { return gone(peer) || !n.dial(peer) })
	n.neighbours = slices.DeleteFunc(n.neighbours, gone)
	n.router.SetPeers(n.neighbours, n.dialled)
}

// dial reports whether a link is up, and starts to make it if need be.
func (n *node) dial(peer route.Peer) bool {
	to := n.world.byPeer[peer]
	if to.conduct == Dead {
		return false
	}
	if _, dialled := n.links[peer]; !dialled {
		n.links[peer] = n.clock + 6*n.world.delay(n, to)
		to.cost.guests++
	}
	return n.links[peer] <= n.clock
}

// receiveBlock takes in the notarization that a block carries, and then votes for the block.
func (n *node) receiveBlock(round int) {
	if round > 0 && len(n.notarizedAt) < round {
		carried := *n.world.openers[round-1].notarization
		n.router.Announce(carried)
		n.learn(carried)
	}
	if len(n.notarizedAt) == round {
		n.vote(beacon.Notarize, round)
	}
}

func (n *node) vote(kind beacon.Kind, round int) {
	if n.members == nil {
		return
	}
	vote := beacon.Vote{Statement: n.world.statement(kind, round), Signers: n.members}
	if n.forges {
		for _, purpose := range []route.Purpose{route.ForFinal, route.ForGroup} {
			forged := route.Message{Purpose: purpose, Votes: []beacon.Vote{vote}}
			for _, peer := range n.router.Wanted() {
				n.send(peer, forged, func(to *node) { to.router.Receive(n.peer, forged) })
			}
		}
		return
	}
	n.spend(signPrice)
	vote.Signature = kernel.SignAll(n.members, vote.Statement.Root(beacon.ID{}))
	n.router.Cast(vote)
}

// learn checks a certificate for itself, free of charge, and acts on it by rules 3 and 7.
func (n *node) learn(certificate beacon.Vote) {
	if !n.world.committee.IsQuorum(certificate.Signers) ||
		certificate.Signature != kernel.SignAll(certificate.Signers, certificate.Statement.Root(beacon.ID{})) {
		n.fail("was handed an invalid certificate for %s", certificate.Statement)
	}
	round := int(certificate.Statement.Position.Round)
	switch {
	case certificate.Statement.Kind == beacon.Finalize:
		for len(n.finalAt) <= round {
			n.finalAt = append(n.finalAt, n.clock)
		}
	case len(n.notarizedAt) <= round:
		for len(n.notarizedAt) <= round {
			n.notarizedAt = append(n.notarizedAt, n.clock)
		}
		if opener := &n.world.openers[round]; opener.notarization == nil {
			opener.notarization = &certificate
		}
		n.vote(beacon.Finalize, round)
	}
}

func (n *node) fail(format string, args ...any) {
	err := fmt.Errorf("seed %d, at %v: node %s %s", n.world.Seed, n.clock, n.peer, fmt.Sprintf(format, args...))
	n.world.faults = append(n.world.faults, err)
}
