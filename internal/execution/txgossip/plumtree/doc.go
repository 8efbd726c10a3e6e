// Package plumtree decides which transfers go over which links. It is pure: the relay
// gives it sockets and a clock, and the lab runs thousands of it in one process.
//
// A node hears other nodes' transfers from a few of its peers, its feeders. A feeder either pushes
// a transfer or only announces it, in eight bytes. Which it does depends on the transfer's origin,
// the node that took it from a client. A feeder pushes until it is told otherwise, and from time to
// time the receiver looks at who offered one of an origin's transfers first, and mutes all but the
// fastest two. So each origin's transfers come to travel the quickest paths, nearly as fast as a flood.
// What is announced and does not come is pulled.
//
// A transfer also carries the number of links that it has crossed. The few that reach a node
// unusually early are young: they are pushed whatever is muted, and to a coming proposer that asks.
//
// Origins, hops, announcements and pulls are hearsay. It promises that:
//   - If an honest feeder offers a transfer, it is pushed, or that feeder is asked for it
//     within pullAfterMs + 2*pullEveryMs, whatever other peers say.
//   - Callers cannot be all of a node's feeders, while it has a peer of its own choosing.
//   - A feeder that only announces never displaces the one that delivers first.
//   - A peer can pull no more than it was announced, so a link never carries more than one copy.
//   - Nothing is offered to a peer before the caller has accepted it.
//   - Every table is bounded, and one peer's announcements cannot crowd out another's.
package plumtree
