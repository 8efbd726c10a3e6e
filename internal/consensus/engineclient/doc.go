// Package engineclient is the consensus layer's side of the engine API. The driver tells it which blocks
// need a verdict and where the head is; it brings the engine there, from wherever the engine is.
// The split into two processes, and the verdicts VALID, INVALID and SYNCING, come from Ethereum's engine API.
//
// It promises that:
//   - the driver never waits for the engine. Requests are remembered, joined and retried here;
//   - an error is never taken for a verdict, nor SYNCING for either;
//   - a transition block is valid only if this layer, too, finds its parent terminal;
//   - while the two layers' settings differ nothing is executed, built or finalized, and the lease is withheld;
//   - a payload is called final only if it lies, by hashes, under a finalization in the store;
//   - an engine that restarted, fell behind or lost its disk is sent what it lacks from the store.
//     If that is too much, it is handed the newest finality and left to its own peers.
//
// Its package planner decides all of that, and is pure. This package only makes the calls.
package engineclient
