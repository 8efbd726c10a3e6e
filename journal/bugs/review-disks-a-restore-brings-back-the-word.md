# A restore into a new home brought back the word to give up its history

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, and then in a test. An operator who is about to prune an archive edits `node.toml` and backs up, in either order. If the backup came second, it held
`engine.give_up_history_below`. Restored into a new home, the store was below that height again, so its first start would have pruned it, or let a snapshot replace it, unasked.

**Cause.** A restore looked for the setting in the home's `node.toml` only, and a new home has none until the backup's is put there.

**Fix.** A restore leaves the setting out of the `node.toml` that it brings.

**Test.** `TestARestoreIntoANewHomeDoesNotBringBackTheWordToGiveUpItsHistory`.

**Cost.** Such a file is written anew, with the program's comments in place of the operator's.

**Tried against it.** Nothing. A `node.toml` that this release cannot read is restored as it is, and the node does not start on it.
