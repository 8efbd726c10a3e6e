# After a relaunch no mark is read until the handoff

**Found by.** A model that tested paying once.

**How it showed.** A machine with an empty payments folder paid a reference that the old chain had marked and paid.

**Cause.** The export has the mark, but no node gives a row before a block is final, and the network file has only the state's root.

**Fix.** None yet. To refuse would stop every payment with a reference for as long as the new chain is mined. A fix needs nodes to prove rows of block 0.

**Test.** `TestKnownIssueAfterARelaunchAnotherMachinePaysAMarkedReferenceBeforeTheHandoff`.
