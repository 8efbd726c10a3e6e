// Package disk opens every Pebble store: the chain data of both layers, and the queue of webhooks.
//
// It promises that:
//   - every byte goes through the given file system, so tests can cut the power;
//   - a store of an earlier format is migrated before anything reads it, and a
//     power cut at any moment of that loses nothing. One of a later format, or
//     of the other layer, is refused and left as it was;
//   - a full disk, a failed write or fsync, or a corrupt file stops the process
//     with a message that gives the remedy. After a failed fsync nobody knows
//     what the disk holds, so the only safe way on is to restart and read it;
//   - a store that has lost some commits and kept later ones is refused, so
//     what opens is the store as it once was;
//   - damage to a value that the caller can fetch again stops nothing;
//   - a store, closed or open, can be cloned without copying its tables.
//
// The first byte of a key names its table. Tables 0x00 and 0xFF belong to this package.
package disk
