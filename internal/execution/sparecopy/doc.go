// Package sparecopy keeps a second copy of every block that an engine stores, in plain files outside the engine's store.
//
// One fault, such as a bad release or a restore of last night's backup, can put back the store of every engine at once. The consensus
// stores cannot make up for that: they hold only the last half hour, large payloads only blinded, and no mined block. So each engine
// also appends its blocks to these files, which no restore, migration or earlier release touches. When it finds that its store lacks
// blocks that the files have, it catches up from them as it would from a peer, and serves them to its peers meanwhile.
//
// It promises that:
//   - a block that was given to [Store.Put] is on disk once [Store.Sync] has returned;
//   - a copy stays for as long as the engine keeps that part of its history, unless the disk is short ([Store.Run]);
//   - nothing is deleted above the height that the engine has settled, so not before the engine has it again;
//   - what is read has passed a checksum, and a damaged or missing copy is made again from the engine's store;
//   - no failure here stops the node. It is logged, and the copy is made later.
//
// # Layout
//
// A shelf is 256 heights. It has a file, CHAIN-SHELF-NUMBER.blocks, for each time that it was opened for writing, so no file is ever
// written after a crash may have torn its end. record.go has the form of a file. The empty CHAIN-SHELF.whole says that the shelf has been
// found to hold all of the settled chain's blocks. The files of other chains are left alone.
package sparecopy
