// Package plumtree decides which transfers go over which links. It is pure: package txgossip
// gives it sockets and a clock, and the lab runs thousands of it in one process.
//
// It follows Plumtree (Leitão, Pereira and Rodrigues, "Epidemic Broadcast Trees", 2007). A node hears
// other nodes' transfers from a few of its peers, which are its upstream peers. An eager one pushes the
// whole transfer. A lazy one only announces it, in eight bytes, and is asked for it (a pull) if it does
// not come from elsewhere. Making a peer lazy is called pruning, and making it eager again is grafting.
//
// It departs from the paper in six ways:
//   - There is a tree for each origin, the node that took the transfer from a client, so that each
//     origin's transfers come to travel the quickest paths from there.
//   - A duplicate does not prune its sender. Every few seconds the receiver looks at who offered one of
//     an origin's transfers first, keeps the fastest two eager, and prunes the rest. With two, the loss
//     of one delays nothing.
//   - A transfer carries its hop count. The few that reach a node in unusually few hops are pushed even
//     on pruned links, and to a coming proposer that asks.
//   - In a large network a few hubs push each transfer to some hundreds of nodes, where its tree gets more roots (carry.go).
//   - A node that sends more than its budget sheds routes (upload.go), and one whose link has a backlog stops relaying on it (clog.go).
//   - A new upstream peer begins lazy, if two others are there to push. Those that it displaces go one at a time (retire.go).
//
// Origins, hops, announcements and pulls are hearsay. It promises that:
//   - If an honest upstream peer offers a transfer, it is pushed, or that upstream peer is asked for it
//     within pullAfterMs + 2*pullEveryMs, whatever other peers say. While most links stall, or the node is slow, each of
//     those three waits is up to patienceMsMax longer (stalls.go).
//   - Callers cannot be all of a node's upstream peers, while it has a peer of its own choosing.
//   - An upstream peer that only announces never displaces the one that delivers first.
//   - A peer can pull no more than it was announced, so a link never carries more than one copy.
//   - Nor do the callers of one subnet get more than one copy between them, of other nodes' transfers.
//   - A hub sends its users carriedBytesPerSecond at most, whoever they are and whatever hops its senders claim.
//   - Nothing is offered to a peer before the caller has accepted it.
//   - Every table is bounded, and one peer's announcements cannot crowd out another's.
package plumtree
