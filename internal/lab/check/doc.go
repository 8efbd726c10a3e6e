// Package check judges a rehearsal's record against the promises.
//
// It sees only what a client could: answers from the public API, and each node's chain as served
// over HTTP. It imports nothing of the node's, and does its own arithmetic, transfer ids and
// signature checks, so a bug in the ledger cannot hide by being made twice.
//
// Transfers and the contents of blocks stream from the record's spools, so a run may be far larger than memory.
//
// Every promise counts what it looked at, and one that looked at nothing has failed.
//
// docs/rehearsals.md lists the promises. Two have further cases:
//   - live is also broken by a validator set that loses honest stake, and by a legacy node that refuses a transfer, over 30 s after any fault on it
//     or on most upgraded nodes.
//   - labelled calls a head stale if it lacks a winning block that is 18 slots old, unless that was about to be final. So is a mined head that lost
//     65 block times ago, or is 100 blocks behind for 30 s with no cut. A returning node may say syncing for the scenario's catch_up_time.
//
// A false receipt is never excused. A missing one is excused only if its node was corrupted, or suffered a fault and prunes or took a snapshot.
// Unless it lost its disk, that node must answer history_unavailable.
package check
