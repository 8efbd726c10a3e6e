# The checkers could not see some stale heads

**How it showed.** The lab's `labelled` held for doctored records with a head that was a minute stale, in a stall or under a cut with an attacker. The audit forgave any head for 16 s after a pause, and all of the legacy node's.

**Cause.** A head was compared only with what was final, and the known bugs were written in as excuses.

**Fix.** The excuses are deleted. A head must hold each block of the winning chain that is 18 slots old, unless that was about to be final, and a mined head may not be left behind for 65 block times. The audit allows no head without a quorum, and none from a legacy node whose peers have settled.

**Test.** `TestAStaleHeadIsSeenWhateverElseGoesWrong` in `lab/check`. Each new rule of the audit has a lie that it must catch.

**Cost.** None.

**Tried against it.** The scenarios and `simulate network`, for false alarms. A second reader took the new check out, and its test failed.
Another found that the lab had come to let a node on the old rules end `syncing` for any reason. It must now be in touch, which it shows by giving its tree:
`TestANodeOnTheOldRulesMayEndSyncingOnlyIfItIsInTouch`. There must also have been a handoff, and its cause must be `plan` or `mining`: `TestANodeOnTheOldRulesMayEndSyncingOnlyBecauseOfTheHandoff`.
