// Package p2p is the peer-to-peer network under both layers: libp2p on TCP, with datagrams
// beside it where packets are lost (package datagram), and with the policies that libp2p leaves to its user. Each process has a Host of
// its own, and the two layers form separate networks.
//
// A host has two kinds of connection. Peers are the neighbours that it chose or
// accepted, and keeps: gossip is relayed only to them. Transient hosts are all others,
// such as a Kademlia look-up or a validator sending votes to an aggregator.
// Services and streams work on both.
//
// It promises that:
//   - No connection completes between different chains or layers. Both are in
//     the name of the security protocol, so the check costs no round trip.
//   - A peer that is lost is dialled again every second or so, even after it
//     has been replaced. That is what joins the halves of a healed partition.
//   - A connection that has gone silent is closed within deadAfter.
//   - Nothing that a remote host sends makes this one hold unbounded memory or
//     do unbounded work: every message has a size limit, and every protocol a
//     rate limit for each sender.
//   - Identities are free and subnets are not. So places among the peers, connections, stream
//     windows, the address book, referrals and the uplink are shared out by [Subnet].
//   - Sending never blocks. What does not fit in a queue is dropped and counted.
//
// Call New, register every topic, service and stream, then call Run.
//
// # On the wire
//
// Connections are TCP, Noise and yamux. The security protocol is named /larchmont/<chain id>/<layer>/noise, and all others lie under /larchmont/.
// A message is a four-byte little-endian length and then its bytes. A response starts with one more byte: 0 for an answer, 1 for busy, 2 for refused.
//
//	hello/1                     asks to be a peer; JSON with an address, a fork id, and referrals to 16 other hosts
//	dial-back/1                 asks a peer to dial the sender, which has had no call for 30 minutes
//	same-id/1, same-id-proof/1  find out whether a copy of the node is running under its id
//
// # Whom a host keeps
//
// The rules are mostly Bitcoin Core's. A subnet's group is the /16 or /32 around it.
//   - It chooses one peer from a subnet, and two from a group. Boot nodes are exempt, so nodes that share a subnet should name each other in boot.
//   - It takes three callers from a subnet. When the places are full, a newcomer displaces the newest caller of the most crowded group.
//   - In a small network everyone may have called first. So a host that cannot fill its places by dialling lets its oldest callers stand in.
//   - Its address book files each host under the group that told of it, and those sources take turns in dials and referrals.
//   - Half of those that it dials have its own fork id, and the other fork gets half of its inbound places at most. So nodes on the old rules
//     cannot surround an upgraded one, and keep a path for their transfers.
//   - It dials a private address only if that is a boot node's, or it has had a connection with a node at one. So no peer can point a node on the
//     internet at what its firewall hides. A node with both kinds of peer has no such guard (journal/whom-to-dial.md).
//
// # Limits
//
//   - A ban names a peer id, which costs nothing to replace. Subnets are never banned, since honest nodes may share them.
//   - Attackers can be chosen peers in proportion to their share of the groups in the address book.
//   - Callers share one budget for what is unread. Attackers in n subnets can fill it evenly, and an honest subnet with over 24/n MiB unread then
//     loses a connection. That takes a hundred while it sends a full compact block, and sixteen when we resume from a pause under overload.
//   - A topic stops taking gossip from a peer with 4 MiB waiting to be judged, and at 64 MiB in all from every peer that has any. The bytes in
//     gossipsub's own queue are not counted.
package p2p
