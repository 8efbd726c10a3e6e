# Keys that are moved in quick batches can halt the chain until `validator adopt`

- **Found by** a model that tested a staking operator's tools, by reading.
- **How it showed.** Four of six keys were moved to one node, one every 8 s. Nothing was final in the 50 s after the last. When each move waited until `status` passed on that node, the chain went on.
- **Cause.** Each import restarts the node, which takes seconds to find the network's round. The third export stalled the chain before it had, so the earlier keys had no record of that round.
- **Not possible.** To trust the export's record is slashable if the file was also imported elsewhere, [as for a twin](signer-a-stall-that-began-on-probation.md#what-stays-open-a-stall-that-begins-after-the-stop).
- **Fix, for moves that are made in turn.** `import` returns once a running node has ended the keys' probation and its record covers them, as `export` waits until it has dropped them.
  It does not wait for a key with no seat, or if nothing has been final for 30 s, since the next import may be what ends the stall. After a minute it gives up. Its last line says whether the node votes with the keys.
  On a devnet of six, four keys were moved to one node with no pause. Before, nothing became final in the next 48 s. Now the chain went on.
- **Cost.** Each of those imports took 20 to 25 s, and not 4 or 5.
- **Tests.** `TestAnImportWaitsUntilTheNodeVotesWithTheKeys`, `TestAnImportDoesNotWaitForAVoteThatMayNeverCome`.
- **Still open** where the import does not wait: into a stopped node or a signer, or if the next export begins before it has returned. `TestKnownIssueAMovedKeySitsOutAStallThatTheNextMoveBeginsAtOnce`.

## Two faults of the wait

Both were found by a model that tested this fix.

- **Beside a running node of the first release, `import` took 65 s,** since that never removes the mark of probation. Its answers have no `forfeit`, which is how the wait now knows it and ends at once.
  So there, as with a stopped node, the operator must watch for the votes. `TestAnImportDoesNotWaitForANodeOfTheFirstRelease`.
- **`import --json` gave the same answer whether the node voted or not.** It now has `voting`. `TestAnImportTellsAScriptThatAStoppedNodeDoesNotVote`.

The same model found that **the advice for a move that `import` does not wait for was too weak.** `validator status` called a key online 3 to 6 s after its new node's start, while it was still on probation. No halt came of it.
"Online" means that a vote was seen lately, from any node. Waiting until `larchmont status` passes too was not enough: another model found that it passes on a signer that has yet to notice its first keys, and halted the chain so in three runs of three.
The guide and both messages now ask that it also counts the new keys as voting. With that, the same script finalized. Only words changed, so there is no new test.
