// Package state keeps every account's balance on disk, under one Merkle root.
//
// # The commitment
//
// Accounts sit in a binary tree by the bits of their [Key], a hash of the address.
// An account with nothing in it does not exist. Each subtree has a [Summary]: a hash, and the
// number of accounts below. The first 20 bits pick a bucket. A bucket of at most
// 64 accounts is a leaf, hashed as its rows end to end; a larger one splits on the
// next bit, as often as it takes. The shape follows from the accounts alone, never
// from their history. An update hashes at most 64 rows, and a branch for each level
// above them. A payer who wants more levels must double its search for each.
//
// # What is where
//
// The disk holds one state, the committed one, as rows in a [rowstore.Store]: one for
// each account, for each bucket, and for each leaf of a split bucket. Memory holds the
// tree down to depth 16, which is 3.5 MB however many accounts there are. Every other
// state is a [View]: a chain of differences that ends at the disk.
// A commit moves the disk along that chain and turns the differences that it
// crossed around, so all views keep their meaning.
//
// # Executing and sealing
//
// A [Draft] executes on unproved balances: rows read under the files' checksums alone, or found in a
// cache where the mempool's reads left them. That needs only the changes that lead to its parent, and
// no hash. [View.Seal] then reads each leaf once, proves every balance that the draft has read, and
// hashes the new root, with many hashes side by side. A second cache spares it the reads of buckets.
// The next draft need not wait for that.
// journal/proving-while-sealing.md has the figures.
//
// # Promises
//
//   - A view never changes, and forks execute side by side.
//   - A view has a root, and is committed, only once all that it was made from has been hashed up to its parent's.
//   - A balance is given only after the same, except by a draft and by [View.UnprovedBalances].
//   - The cost of a block follows the accounts that it touches, not all of them.
//   - A commit is atomic, together with the caller's own writes.
//   - No view can be made, or committed, whose balances sum to another total.
//   - A [Chunk] verifies alone against a root. An [Import] survives a crash, and
//     leaves the committed state alone until it is complete.
//
// The package owns the tables whose first byte is from 0xF0 to 0xF2.
//
// # Sizes
//
// At 2 GB, which is about 50 million accounts, the buckets' rows take 45 MB of disk. Memory holds up to 52 MB of buckets, the row store's log of 12 to
// 36 MB, and 260 bytes for each account that a recent block has changed. An attacker who spends 2^46 hashes and 266,000 fees on crowding one place makes a
// block's accounts five times dearer to update (journal/hashed-keys.md).
//
// # Snapshots and state files
//
// A chunk is a largest subtree of at most 32,768 accounts, with the summaries beside its path to the root. Each sibling in one is a subtree to ask for
// next, from any peer. Until an import is complete the disk holds both states. A snapshot that is being served keeps the files that it was taken from,
// which after some hours at the peak are a whole copy of the state.
//
// A state file gives the same chunks. It holds every row in key order; each chunk's prefix (32 bytes), depth (2), hash (32) and count (8); the number of
// chunks (8); and the line "larchmont/state-file/v1". Integers are little-endian.
package state
