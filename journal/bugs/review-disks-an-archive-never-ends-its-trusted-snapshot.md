# A new archive that was restarted in its trusted snapshot never caught up

**How it showed.** A second reader restarted a new archive that had one chunk of the snapshot at its `trusted_block`, and one mined block. It never reached the head. An ordinary node did.

**Cause.** Two fixes met. [One](peers-P6-trusted-snapshot-given-up.md) goes on with such a snapshot after a restart. [The other](disks-1-archive-jumps-in-its-first-run.md) guards whatever blocks an archive starts with. So the snapshot was fetched, refused and fetched again, and nothing else was tried.

**Fix.** A start does not set the guard while a snapshot is begun. A store that is guarded all the same leaves the trusted snapshot, and replays.

**Test.** `TestAnArchiveThatMinesGoesOnWithItsTrustedSnapshotAfterARestart` and `TestAnArchiveThatHasServedItsBlocksReplaysInPlaceOfItsTrustedSnapshot`.

**Cost.** None. Blocks that are final, or that have been served, set the guard as before.

**Tried against it.** The other tests of archives still pass.
