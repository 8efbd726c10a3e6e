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
// # Who aggregates
//
// Hosts are ranked by a stake-weighted draw from their validators' keys and the term, which is 512 slots. Nobody can search for keys
// that win it, because each key is salted with the seed of the first set that it joined, which was fixed after its deposit.
//
// A group has three aggregators. Each sends its sum to the four final aggregators, and along its lane: to the aggregator that has the
// same place in each other group. A lane makes the certificate a hop sooner, and the final aggregators are for when none has enough.
//
// One that has not voted for five slots is passed over for a spare, until it has been voting again for four to twenty.
//
// A certificate leaves as soon as it has two thirds, so it cannot show who else is online. Once a slot a final aggregator therefore
// gossips a later and fuller sum, the participation sample.
//
// # Tellers
//
// Beside all that runs a shortcut of two hops. The groups make up four rows, and a host also sends its share to its row's eight tellers.
// Every node subscribes to one teller in each row, and adds up their four sums. If one is missing, it waits a hop for the certificate.
//
// # Downlinks
//
// Among thousands of nodes gossip takes four hops, so group aggregators carry three things in two. Gossip goes on behind them.
//   - Blocks. Each dials the coming proposers, and pushes their blocks to a third of its group, and a third of their parity to all of it.
//     The largest go by gossip.
//   - Certificates. A node without validators asks one aggregator for them, its informant.
//   - Transfers. An aggregator's engine is a hub. Each engine sends its clients' transfers to one group's. A proposer gathers from all, and
//     each pushes them to its users.
//
// # Bad input
//
// Checking a signature costs far more than adding it, so an aggregator checks only a sum that it is about to use, and bisects one that
// fails. Sums that overlap cannot be added, so a group aggregator adds only its own group's validators. Otherwise one share that was sent
// to every group would stop all certificates. An honest host signs only its whole share, so a valid sum holds all of that or none.
//
// # Limits
//
//   - The exchange costs each host a signature check for every other, or some 2 s of processor time a statement among 1,500.
//     A long stall leads there too, at one statement in 16 s.
//   - Whoever captures every chosen and spare aggregator delays finality by 12 to 15 s, and by a few more each time that senders
//     narrow their routes again. So do validators that keep giving different records to different groups.
//   - A host is not counted until its record has reached its group's aggregators.
//   - A teller has some 750 connections. The shortcut needs every row to have two thirds of its stake online.
//   - Whoever keeps a host's votes out of every certificate and sample has a spare take its duties.
//   - Aggregators are not paid, and a silent one is not punished.
//
// journal/vote-routing.md, journal/through-the-aggregators.md and journal/tellers.md have the measurements.
package route
