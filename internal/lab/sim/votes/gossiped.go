package votes

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file is the design that lost. Group aggregators are the real ones, but what they
// would send to the final aggregators is gossiped, and every node makes its own certificate.

// groupFanout is gossipsub's mesh size. With many aggregates in flight, the usual 16 only doubles the cost.
const groupFanout = 8

type groupAggregate struct {
	route.Message
	signers int
	seenBy  []bool // By node; stands in for each one's cache of message ids.
}

func newGroupAggregate(w *world, message route.Message) groupAggregate {
	return groupAggregate{Message: message, signers: message.Votes[0].Signers.Count(), seenBy: make([]bool, w.Nodes)}
}

// isGroupAggregate relies on a host's own shares going to group aggregators until it has widened twice.
func (n *node) isGroupAggregate(message route.Message) bool {
	return message.Purpose == route.ForFinal && (n.router.Width() < 2 || !n.members.Covers(message.Votes[0].Signers))
}

// gossipGroup passes an aggregate on if it is the best yet for its group. It has
// to be verified first, or one forgery would silence the group for everyone.
func (n *node) gossipGroup(from *node, aggregate groupAggregate) {
	if aggregate.seenBy[n.index] {
		return
	}
	aggregate.seenBy[n.index] = true
	vote := aggregate.Votes[0]
	overlaps := func(held groupAggregate) bool { return held.Votes[0].Signers.Overlaps(vote.Signers) }
	betters := func(held groupAggregate) bool { return held.signers >= aggregate.signers && overlaps(held) }
	if n.knows(vote.Statement) || slices.ContainsFunc(n.groups[vote.Statement], betters) {
		return
	}
	if from != n && (beacon.Checker{Scheme: n}).Vote(n.world.committee, &vote) != nil {
		return
	}
	for _, i := range n.world.random.Perm(len(n.neighbours))[:min(groupFanout, len(n.neighbours))] {
		if n.neighbours[i] != from.peer {
			n.send(n.neighbours[i], aggregate.Message, func(to *node) { to.gossipGroup(n, aggregate) })
		}
	}
	if n.groups == nil {
		n.groups = make(map[beacon.Statement][]groupAggregate)
	}
	n.groups[vote.Statement] = append(slices.DeleteFunc(n.groups[vote.Statement], overlaps), aggregate)
	n.certifyGroups(vote.Statement)
}

func (n *node) certifyGroups(statement beacon.Statement) {
	certificate := beacon.Vote{Statement: statement}
	var signatures []bls.Signature
	for _, group := range n.groups[statement] {
		certificate.Signers = certificate.Signers.Union(group.Votes[0].Signers)
		signatures = append(signatures, group.Votes[0].Signature)
	}
	if n.world.committee.IsQuorum(certificate.Signers) {
		certificate.Signature, _ = n.add(signatures) // The fakes always add.
		delete(n.groups, statement)
		n.router.Announce(certificate)
		n.learn(certificate)
	}
}

func (n *node) knows(statement beacon.Statement) bool {
	known := n.notarizedAt
	if statement.Kind == beacon.Finalize {
		known = n.finalAt
	}
	return int(statement.Position.Round) < len(known)
}
