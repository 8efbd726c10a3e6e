// Package route decides where votes go and turns them into certificates. It is
// pure: events go in, an [Output] comes out, and time is an argument. The node
// and the simulator drive the same [Router].
//
// A host signs once for all its validators, and sends that share to a few
// aggregators. Their number and depth follow from the number of hosts:
//
//	few hosts:   host ─▶ every host, neighbour and listener
//	hundreds:    host ─▶ final aggregators ─▶ gossip
//	thousands:   host ─▶ its group's aggregators ─▶ final aggregators ─▶ gossip
//
// Adding up BLS votes at a few nodes is how Ethereum's beacon chain carries its attestations. There
// the partial aggregates are gossiped to everyone; here only the finished certificate is. A "partial"
// is one host's share, or a group's sum of shares.
//
// Nodes need not agree on who aggregates. Senders pick by a public ranking, and
// any node adds up whatever it is sent. When its votes go unanswered a sender
// doubles its aggregators, then tries reserves in turn, and as a last resort exchanges
// shares with other hosts directly (exchange.go).
//
// The package promises that:
//   - everything in [Output.Aggregates], [Output.Samples] and [Output.Evidence] has been verified;
//   - an aggregator that is sent the shares of a quorum makes the certificate,
//     whatever else it is sent, and bans whoever sent a bad signature;
//   - if honest hosts with a quorum can reach each other, they make the certificate even if
//     every aggregator is hostile;
//   - a node that aggregates nothing checks one signature a certificate;
//   - memory is bounded by the number of hosts and peers;
//   - the same events give the same output.
//
// docs/votes.md gives the reasons and the measurements.
package route
