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
package p2p
