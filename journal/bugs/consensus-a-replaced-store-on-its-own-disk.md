# A replaced beacon genesis could not be taken up if `consensus/` was a mount point

- **Found by** a developer, by reading, while making [linked stores work under systemd](systemd-a-linked-store-and-a-deleted-peer-key.md).
- **How it showed.** In a test, the store refused to open, and asked to be emptied.
- **Cause.** The old chain was discarded by renaming its folder. That fails for a mount point. For a link it moves only the link, so the new store lands on the home's disk.
- **Fix.** The host records are deleted, and then every row in one write. The folder stays.
- **Tests.** `TestAReplacementKeepsTheFolderItself`. `TestAPowerCutAtAnyWriteOfAReplacementLeavesNothingOfTheOldChain` still passes.
- **Cost.** The old chain's space comes back with compaction, and not at once.
