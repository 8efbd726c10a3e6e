# Old formats are read, and never written

**Problem.** The node could prepare a home for the first release, and spared that release's peers the bundles that they cannot decode. That release knows only
versions 1 and 2, under which this one no longer votes, so the two never share a network.

**Decision.** The way back is deleted, and every reader stays. `internal/compat` has the readers that are whole formats: the first release's journal, and its engine's store.
A format that only gained a field stays with its writer, since moving a test for an absent field would split one format over two packages. The package's `doc.go` lists those.

Deleted: `mempool.CopyToOldDir` and `CopyFromOldDir`, `chain.BeforeLeavingFirstFormat`, the restore's writing of a journal, `spareOldPeer` and `ledger.EncodesBundle`.

## What could not simply go

- **`bundles/1` is still listed.** A node of the second release takes a host that does not list it for the first, and pushes it no bundles. During a rolling upgrade a bundle that was given
  to an old node would have reached only old proposers. The upgrade test now counts the bundles that cross each way.
- **A backup can hold two mempools,** if it was made between a restore and the next start. The restore wrote the second into an old journal, for the start to read. It now merges the
  two logs with the code that a start uses (`mempool.Merge`).
- **The backup of an old home still ends with an appendix.** Listing the journal with the other files would be shorter. But a home under old rules needs the second release, which restores only the appendix.

## The upgrade test

One network goes from 8cc7da15 through 70e3f0b2 to this source and the newest rules. Each step is the same function: half of the nodes change, the outgoing release stores one of each kind of file,
and the rest change. At the end this source opens both releases' files, and one node wakes on the stores that the first left under version 1.
Half of the first step happens during mining, and slow checks that stop no node run beside the rest. Epochs of 4 slots were tried, for shorter eras. But the checker allows
three epochs of `syncing`, and 12 s were too few for the node that wakes, so epochs have their 16 slots again. The legacy miner was at first upgraded too, but one run broke `live`: the checker, which is told of no restart, allows a legacy node no `syncing`. It now runs the second release from its start.
On four cores it takes about five minutes, and its longest wait in five runs was 2.7 s. A handoff between two programs needs a genesis that both vote under, so it is a second, short test.

## Tests that were deleted or changed

| Test | Why | Twin |
|---|---|---|
| `TestTransfersThatAreCopiedToTheFirstReleasesJournalNeedNoLog`, `TestACopyForTheFirstReleaseDestroysNothingThatAStartWouldSalvage`, `TestAHalfSalvagedLogIsNotCopiedForTheFirstRelease`, `TestASecondReturnToTheFirstReleaseKeepsTheHomesWaitingTransfers` | The way back | `TestMergedLogsKeepTheTransfersOfBoth`, for the one other use |
| `TestAnUpgradeLocksTheFirstReleaseOutOnlyOnceItsWaitingTransfersAreSafe` | It deleted the engine's folder to go back | `TestTheFirstReleasesFilesOpenWholeThroughAPowerCutAtAnyWrite` stays |
| `TestABackupOfTheFirstReleasesHomeHoldsItsWaitingTransfers` | It no longer has the restore add a file to the journal | |
| `TestBundlesArePushedOnlyToHostsThatCanDecodeThem` | No peer is spared | `TestBundlesArePushedToEveryPeerAndAskedOfTheSecondRelease` |
| `TestNodesOfTheReleaseHandOffBesideNewOnesAndUpgradeOneByOneUnderLoad` | This source voted under version 1 | The two tests above. P89 changed with them. A moved key goes to its node straight from the release's export, and this source's export of it is only compared |
