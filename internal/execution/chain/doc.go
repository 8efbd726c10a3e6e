// Package chain is the engine's ledger. This package is its one writer, which imports blocks, moves the head
// and records finality. The other roles have packages of their own, none of which knows this one:
//
//	blocktree  decides: what the handoff plan allows, fork choice by work, the floor, the phase. It is pure.
//	branch     executes a block in memory, on any recent fork
//	builder    makes a block on such a branch
//	query      answers questions, from what the writer last published, and says why the node is syncing
//	snapshot   keeps recent states for peers, and describes and checks the block at which one was taken
//
// # Shape
//
// The disk holds one chain, the canonical one, from the oldest kept block to the tip, with its accounts
// and indexes. Recent blocks of any fork also have a state in memory, so rivals execute side by side
// without touching the canonical chain. A reorg removes and adds whole blocks in atomic commits. A block
// is its own undo record, so a reorg of any depth needs no more memory than a short one. The tip is the
// block that the disk has reached, and the head is the one that fork choice has picked. They differ only
// during a long reorg, and then the node says that it is syncing. While blocks are mined, readers stay on the
// old head through all but the longest of those.
//
// # Promises
//
//   - Nothing is remembered about a hash, good or bad, until the body has matched the header.
//   - Work moves the head only up to a terminal block. No work child of one is built or stored, and
//     from there on only [Chain.Choose] moves it.
//   - A chain includes an id once. Each fork is checked against its own ancestors alone.
//   - A block is canonical, and its child is valid, only once it is sealed: see seal.go.
//   - A transition block is valid, and a block is final, only after the disk has been synced.
//   - Only blocks that the caller knows to be final skip a check, and the tip is always a block
//     whose root was computed here: see [Chain.ImportFinal].
//   - Nothing leaves the canonical chain at or below the finalized block or the deposit block.
//
// # Rivals
//
// A losing fork is taken from a peer only if its tip is within 16 blocks' work of the head and has a sixteenth of its difficulty, so room on our disk
// costs a miner real work. At most 32 rival terminal blocks are fetched unasked, and only shallow ones are executed before a proposer builds on them.
// Judging a deep one means undoing the chain, and any proposer can ask for that. So unless a quorum has notarized its payload, it waits: see detour.go.
//
// # A new network file
//
// plan.go decides whether the node takes one.
//   - A deposit block whose height and hash disagree, or whose validators did not deposit, is refused. A node that lacks the block checks when it
//     comes, and ends if the file is wrong. One that a running node has passed and never seen is refused as a likely slip, and taken at a start.
//   - A beacon genesis may replace a deserted one if no plan was signed for that, or after its withdrawal delay. The old plans then no longer count.
//   - One that is drawn again is taken if no plan was signed for the old one, and it keeps the validators whom the node has heard. It may leave out
//     only deposits that the old one counted.
//   - A node that leaves a quorum behind on the old one takes no plan until over a third of that stake has left too (package rollcall).
//   - Neither is taken once the node knows of a notarized payload. Nor is a return to the old rules.
//
// A certified transition block overrules the installed file if any signed file that the node keeps allows it, or any of their earlier_plans
// (overruling.go). If a rival was notarized in its round, both stand and fork choice decides. If its era closed on an earlier block, or the next round
// builds on a rival with no payload, the installed file governs again.
//
// # Concurrency
//
// All methods are safe for concurrent use. Changes take turns. Signatures are checked before the turn, and blocks
// are built beside it. So are payloads and rival terminal blocks executed.
// Blocks that are passed in or returned are shared, and nobody may change them.
package chain
