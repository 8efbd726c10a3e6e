// Package rowstore keeps sorted rows of fixed width, so that reading a few neighbours costs about
// one system call for each of two or three files, with no cache and no index on disk.
//
// It does only what Pebble does too slowly for accounts. Pebble still holds the log and the list of
// files, so atomicity and recovery are Pebble's.
//
// # How it works
//
// Each kind of row is cut into 64 shards by the first six bits of its key. A shard is a stack of
// sorted runs, in which a newer row hides an older one with the same key:
//
//	recent   in memory, and in the log    what was committed since the last flush began
//	frozen   in memory, and in the log    what the flush under way is writing
//	tables   a file each                  the rest; each is some 30 times the size of the one above
//
// A commit adds one value to the caller's Pebble batch. When the log is long, a flush merges each
// shard's memory into its upper tables, syncs the new files, and then in one synced batch lists them
// and cuts the log. Only after that are the old files removed. A start removes files that are not listed.
//
// Keys are expected to be spread evenly, so a row's place in a file is guessed from its key. Keys
// that are not cost a binary search, never a wrong answer. A small table has a filter too, and is seldom read.
//
// # Promises
//
//   - A commit is atomic with the rest of its batch, and as durable.
//   - A [Version] never changes, and neither waits for a writer nor delays one.
//   - Every byte read is under a checksum that also covers where it belongs.
//   - A file never changes once it is listed, so clones of a store can share it.
//   - Memory is bounded by the log's limit, and by 96 KB a file.
package rowstore
