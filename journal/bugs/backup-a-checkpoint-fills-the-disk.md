# A backup's checkpoint kept the engine down after the backup had gone

**Who found it.** A model that tested a node's home.

**How it showed.** The checkpoint held 157 MB of replaced files, and the disk filled. Every start then failed, until `engine/staging` was deleted by hand.

**Cause.** That folder was emptied only after Pebble had opened the store, which needs free space.

**Fix.** It is emptied first, under the store's lock.

**Test.** `TestAStoreOpensOnADiskThatItsOldCheckpointHasFilled`.

**Cost.** None.
