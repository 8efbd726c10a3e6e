// Package check judges a rehearsal's record against the promises.
//
// It sees only what a client could: answers from the public API, and each node's chain as served
// over HTTP. It imports nothing of the node's, and does its own arithmetic, transfer ids and
// signature checks, so a bug in the ledger cannot hide by being made twice.
//
// Transfers and the contents of blocks stream from the record's spools, so a run may be far larger than memory.
//
// Every promise counts what it looked at, and one that looked at nothing has failed.
package check
