# A node whose trusted snapshot was past the end of mining got a remedy that nobody could follow (partly open)

**How it showed.** Found by the tester of the operator's tools, on real processes. A node joined from `trusted_block` with the snapshot at 320. The signers pinned block 310, and the network settled. The node refused their file, and said to choose a later end to mining.

**Cause.** The refusal was the same whether the block that could not be undone was the network's deposit block or this node's own snapshot.

**Fix.** For a snapshot it says to delete the engine's folder, clear `trusted_block` and install the file. The runbook has the case. The node holds no state from below its snapshot, so it cannot go back, and it does not delete its store unasked.

**Test.** `TestANodeWhoseTrustedSnapshotIsRuledOutIsToldToDeleteIt`. What is left: `TestKnownIssueANodeWhoseTrustedSnapshotIsRuledOutDoesNotRecoverWithTheFileAlone`.

**Cost.** None. Such a node still needs its operator, and more than the file.

**Tried against it.** The tester's case again, on real processes.
