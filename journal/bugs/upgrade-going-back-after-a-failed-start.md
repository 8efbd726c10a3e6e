# Going back after an upgrade that failed lost pending transfers

- **Found by** a model that tested the operator's tools.
- **How it showed.** This release's first start met a full disk. The first release then refused the store, so the operator deleted `engine/` and restored an earlier backup, as the runbook says. Of 80 pending transfers, the 20 from after the backup were gone.
- **Cause.** The store was marked `engine/11` before the journal in `engine/pool/` had moved to `mempool/`. In between, the only copy was in the folder that going back deletes.
- **Fix.** The migration first copies the journal's transfers to the mempool's log, and syncs. If that fails the store is not marked, and the first release still runs it. The journal is deleted later, as before.
- **Test.** `TestAnUpgradeLocksTheFirstReleaseOutOnlyOnceItsWaitingTransfersAreSafe`. The finder's script now keeps all 80, as did each of six sizes of disk on which the start failed.
- **Cost.** The first start reads the journal twice.
- **Limit.** A transfer in a block that is not final is not in that journal. If the start fails in between, deleting `engine/` leaves it to the peers that have the block, as it does under the first release.
