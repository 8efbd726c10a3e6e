// Package core decides everything that the consensus layer does: rules 1 to 16 of docs/consensus.md.
// It has no goroutine, clock, socket, disk or secret key. A driver feeds it events through
// [Core.Step] and carries out the [Output]; the node and the simulator drive the same code.
//
// Provided that the driver finishes each [Save] before its actions, the core promises that:
//   - it never asks for two blocks in a turn or for conflicting votes, and after a start on an old
//     or empty disk only in the one case that rule 12 admits;
//   - it notarizes and builds on only blocks whose payloads its own engine has found valid;
//   - its finalized block only ever moves to a descendant, with a proof that a client can check;
//   - the same events at the same times give the same outputs;
//   - it keeps about a kilobyte for each unfinalized block, and no transfers but those of the few
//     blocks that wait for a parent; a step's work grows only with the logarithm of that chain,
//     except for the step that finalizes or rejects it.
//
// Where the rules live:
//
//	verify.go       1, 10     signatures and proposers, checked before the core
//	blocks.go       2, 9, 14  what makes a block valid
//	inbox.go        2, 15     blocks that wait, fetching, limits on relaying
//	certificates.go 3, 9      position and finality
//	head.go         4, 14, 15 fork choice, and what the engine is asked
//	turns.go        2, 5, 10  when a block may be made, and whose turn is used
//	propose.go      5
//	vote.go         6-8, 11, 12
//	lease.go        13
//	clock.go        16        what a wrong clock may and may not do
//	slasher.go      8, 15     evidence
//	assert.go                 what must hold after every step
package core
