# Keys that are moved in quick batches can halt the chain until `validator adopt`

- **Found by** a model that tested a staking operator's tools, by reading.
- **How it showed.** Four of six keys were moved to one node, one every 8 s. Nothing was final in the 50 s after the last. When each move waited until `status` passed on that node, the chain went on.
- **Cause.** Each import restarts the node, which takes seconds to find the network's round. The third export stalled the chain before it had, so the earlier keys had no record of that round.
- **Still open.** To trust the export's record is slashable if the file was also imported elsewhere, [as for a twin](signer-a-stall-that-began-on-probation.md#what-stays-open-a-stall-that-begins-after-the-stop). The guide now says to wait for each batch, which is no fix.
- **Left to try.** `import` could return only once a running node has voted with the keys, as `export` waits until it has dropped them. That would cover moves that are made in turn.
- **Test.** `TestKnownIssueAMovedKeySitsOutAStallThatTheNextMoveBeginsAtOnce`.
