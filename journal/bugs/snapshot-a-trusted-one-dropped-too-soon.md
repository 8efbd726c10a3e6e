# A begun snapshot of the trusted block was dropped after 20 s

**Found by** a model that looked for the causes of CI's failures.

**How it showed.** The end-to-end test of a snapshot freezes its servers until the node logs that it is held up, which takes 15 s. Woken 6 s later than that, they found that the node had dropped all that it had fetched.

**Cause.** The node gave such a snapshot the same 20 s as any other. Another can be replaced by a newer one, but for this one the alternative is a replay from genesis.

**Fix.** It waits a minute at least. Other snapshots keep their 20 s, since a longer wait there would also be a liar's, and would delay a returning validator.

**Test.** `TestABegunSnapshotOfTheTrustedBlockWaitsAMinuteForItsServers`, which failed before the fix.

**Cost.** If every server has lost that snapshot, as after their restart, the replay begins up to 40 s later.
