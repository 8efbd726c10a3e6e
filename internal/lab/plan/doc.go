// Package plan works out all that follows from a scenario and its seed: each
// node's role and keys, the genesis, the miners' pace, and the faults' targets.
//
// It is pure and deterministic. That is what lets hundreds of hosts play one
// rehearsal without ever talking to each other: each computes the same plan, and
// takes its own share.
package plan
