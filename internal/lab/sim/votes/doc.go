// Package votes runs the node's real vote routing on thousands of simulated
// nodes, to show how its latency and cost grow and to compare it with the designs
// that lost to it. A seed replays exactly.
//
// Every node is a [route.Router]. The rest is a model:
//   - Each pair of nodes has a fixed one-way delay, and a new link takes three round trips.
//   - A node has one core, and handles one thing at a time at the prices in world.go.
//     Signatures are fakes that add and fail as real ones do.
//   - In each slot, a block opens the next round if its proposer holds the last
//     notarization, and reaches each host 300 to 800 ms later, or if it is given a size,
//     by gossip and the aggregators. It needs no transfers from the mempool. No proposer is absent
//     and there are no forks or here votes: package sim/consensus covers the voting rules.
//   - Every node starts with all host records. An uplink, if limited, sends one message at a time.
package votes
