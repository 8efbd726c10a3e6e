// Package load is the merchants of a rehearsal. They use only the public HTTP API.
//
// The load is open loop: arrivals follow a Poisson schedule drawn from the seed,
// whatever the network does, and each wait is timed from the scheduled arrival. A
// merchant sends its transfer to a node and holds the call for the outcome. When
// the node fails, refuses or is slow, it sends the same transfer to another, and
// it stops only at a final answer. Every answer is recorded.
package load
