# A backup of a home that was just restored lacked its waiting transfers

**Who found it.** A model that tested the operator's tools.

**How it showed.** After a move in two hops, none of 200 pending transfers was left.

**Cause.** They lie in `engine/restored-mempool` until a start, and a backup passed over every folder of the store.

**Fix.** That folder is the backup's mempool. If the home has one of its own too, the backup holds both, and a restore writes the second to [the journal that every start reads](backup-no-waiting-transfers-for-the-first-release.md).

**Test.** `TestABackupHoldsTheTransfersOfARestoreThatNoEngineHasStartedOn`.

**Cost.** Of a second mempool only the transfers are kept, and not which ones had expired.
