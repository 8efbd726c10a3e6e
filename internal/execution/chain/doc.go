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
// # Concurrency
//
// All methods are safe for concurrent use. Changes take turns. Signatures are checked before the turn, and blocks
// are built beside it. So are payloads and rival terminal blocks executed.
// Blocks that are passed in or returned are shared, and nobody may change them.
package chain
