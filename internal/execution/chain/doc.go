// Package chain is the engine's ledger: the tree of blocks of both eras, the choice of a head among
// them, and every answer that is read from it.
//
// # Shape
//
// The disk holds one chain, the canonical one, from the oldest kept block to the tip, with its accounts
// and indexes. Recent blocks of any fork also have a state in memory, so rivals execute side by side
// without touching the canonical chain. A reorg removes and adds whole blocks in atomic commits. A block
// is its own undo record, so a reorg of any depth needs no more memory than a short one. The tip is the
// block that the disk has reached, and the head is the one that fork choice has picked. They differ only
// during a long reorg, and then the node says that it is syncing.
//
// # Promises
//
//   - Nothing is remembered about a hash, good or bad, until the body has matched the header.
//   - Work moves the head only up to a terminal block. No work child of one is built or stored, and
//     from there on only [Chain.Choose] moves it.
//   - A chain includes an id once. Each fork is checked against its own ancestors alone.
//   - A transition block is valid, and a block is final, only after the disk has been synced.
//   - Only blocks that the caller knows to be final skip a check, and the tip is always a block
//     whose root was computed here: see [Chain.ImportFinal].
//   - Nothing leaves the canonical chain at or below the finalized block or the deposit block.
//   - Every answer names its block. None is called head unless [Status].Syncing is empty, and a
//     transfer is called expired only by a node that holds every block that could have included it.
//
// # Concurrency
//
// All methods are safe for concurrent use. Changes take turns; signatures are checked before the
// turn. Readers wait only for a commit, never for an execution or for a sync of the disk.
// Blocks that are passed in or returned are shared, and nobody may change them.
package chain
