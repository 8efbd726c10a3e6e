# An export called a sound store corrupt

**Who found it.** A model that tested the operator's tools.

**How it showed.** A node was restarted during `node export`, which said "store is corrupt" and named a folder to delete.

**Cause.** A stopping engine removes the checkpoint that it has lent, and a store takes any missing file for damage.

**Fix.** A store that is a borrowed checkpoint asks whether its lender has hung up before it names a fault. If so it says to try again. That covers its fork, and faults that end the process.

**Test.** `TestACheckpointThatItsEngineRemovesIsNotCalledCorrupt`.

**Cost.** Real damage under a running node is reported a few seconds later.
