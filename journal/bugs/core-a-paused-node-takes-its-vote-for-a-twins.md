# A node took its own vote for a twin's, after a jump of its clock

**Who found it.** CI, in the simulator: 35 storms, the first with seed 14. No release had it.

**How it showed.** A node with no twin gave up its keys.

**Cause.** For the sake of keys on probation, casting a vote no longer raised the newest slot voted for. A node that began to listen again without a restart had then forgotten its votes.

**Fix.** The listener keeps both slots, and joins them when it begins again.

**Test.** `larchmont-lab simulate --runs 200`, and `TestEveryPromiseHoldsInStormsThatTheRulesChangeIn`.

**Cost.** None.
