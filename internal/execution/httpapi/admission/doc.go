// Package admission shares a node among the clients of its public HTTP API, and keeps them from
// holding up its blocks. It knows nothing of what the calls mean.
//
// A client is an IPv4 address or an IPv6 /48. There are two things to share, and one rule for each.
// Whoever has one IPv4 address often has the 255 beside it, so each rule is applied first between
// subnets (/24, or /32 in IPv6), and then between the clients of the subnet that it picks.
//
// Memory (memory.go). Every connection is charged for what it makes the process hold: its buffers,
// the request that it has sent, and the answer that it has yet to read. When the sum passes the
// budget, an idle connection is closed, or else one of the client that holds most. So a newcomer
// always gets in, and long polls, streams, slow senders and slow readers need no limits of their own.
//
// The processor (workers.go). A call works only during a turn on a worker, of which the whole node has a few.
// These have nothing to do with proposers' turns. The next turn goes to the waiting client that has used
// least time, as in start-time fair queueing (Goyal, Vin and Cheng, 1996). So a costly call delays mostly its
// own client. A turn never waits for the network.
//
// A refusal costs the node nearly as much as a cheap answer, since most of both is HTTP. So a call
// is refused only after it has stood aside for a second, which bounds the refusals of each connection. For the same
// reason the transfers that have waited so long are taken, and not refused, if they are few enough to share one turn (joint.go).
// And a call whose client has asked to wait stays in line for a while longer, ahead of that client's newer calls.
package admission
