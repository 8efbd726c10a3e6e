# Backups waited twice for a first rank's invalid openers

**How it showed.** In the simulator, a first rank with just under a third kept every node supplied with invalid openers. Its round took 14 to 20 s on eight seeds of twelve.
Without the mend named below, seven of those took 7.6 to 9.7 s.

**Cause.** [Giving suspects the engine half of the time](review-core-the-engine-is-kept-from-the-chain-that-matters.md) opened this. Backups give way for three slots, and the node relents three slots after the first invalid block.
So their openers came just as the invalid ones had the engine again. Backups that were judged in different orders could wait twice.

**Fix.** The node does not relent while the first opener that it has wanted of an unspoiled rank awaits its verdict. A rank has only one of those, so they cannot starve a suspect.

**Test.** `TestInvalidOpenersDoNotHoldARoundOnceItsBackupsHaveCome`.

**Cost.** One more hash for each rank. A suspect waits for one more execution for each rank that is due.

**Tried against it.** All twelve seeds now take as long as they do with no relenting. One of them still took 19.6 s either way, [until backups stopped giving way](review-core-backups-give-way-to-invalid-openers.md).
Sparing only the round's first valid opener was not enough: three rounds still took 12 to 15 s.
