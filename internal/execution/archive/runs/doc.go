// Package runs is an index from names, such as ids and addresses, to the blocks that have them. It is made of sorted
// runs, each for a stretch of heights, and all of it can be made again from the blocks.
//
// # How it works
//
// Names are random, and a store that keeps all of its keys in one order rewrites random keys again and again. Here
// a stretch is written once, and then once more each time that it grows eightfold (tiered compaction):
//
//	heights  0 ............................................................. tip
//	         [      file      ][  file  ][ hole ][file][file][table][table...
//
// A block's entries go to a hash table in memory. A full table is written to a file, and eight files of a size are
// merged, both in the background. The list of files is a row of the store, and changes in the chain's own commits.
//
// A run answers only for its own stretch. So undoing a block, or pruning one, merely shortens a stretch, and nothing
// waits for finality. The entries that this leaves behind go at the next merge.
//
// A stretch with no run is a hole: the tables that a crash has lost, or a file that is missing or fails a checksum.
// A start fills small holes at once, and the rest are filled in the background.
//
// # Promises
//
//   - A search that cannot see all of its heights fails with [ErrRebuilding]. It never reports an absence.
//   - Every byte read is under a checksum that also covers where it belongs.
//   - Keys are 95 bits of a hash under a secret of the store's, so nobody can make names collide or crowd a page.
//     Among a million million entries, one search in 2^55 would meet a false match by chance.
//   - A [View] never changes, and neither waits for the writer nor delays it.
//   - A file never changes once it has its name, so clones of a store can share it.
//
// journal/indexes-as-sorted-runs.md has the other designs.
package runs
