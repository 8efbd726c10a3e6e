# A node that was catching up stopped saying so one block early

**How it showed.** Seen once by the tester of the core, on real processes, behind a slowed link. After 5 s of `syncing` a node named a head that its peers had left 7 s before, and the next block 250 ms later.
That is quicker than its link, so it seems to have held that block already. A test of the core then showed such an answer.

**Cause.** Each block has two slots of grace from its arrival, and so had those that came while the node was behind. It served again as soon as it had taken in the older ones.

**Fix.** A node that has fallen behind first takes in all that came while it was. What comes after that has its grace. When a node may sign is unchanged.

**Test.** `TestANodeThatHasFallenBehindServesAgainOnlyWithAllThatCameMeanwhile` in `core`.

**Cost.** Such a node says `syncing` for up to two slots longer, or until it stops falling behind. A block that a slow link has yet to bring is still unknown to it.

**Tried against it.** The simulators' tests. The tester's run was not repeated.
