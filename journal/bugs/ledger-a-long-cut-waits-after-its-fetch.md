# A long cut across the threshold held finality for minutes after it healed (partly open)

**How it showed.** Found by the tester of the ledger's fixes, on real processes. Two validators with half of the stake each were cut apart, and each side mined to its own terminal block.
With forks of 5,000, 30,000, 65,000 and 66,000 empty blocks, a block was final 45, 121, 225 and 302 s after the healing. Nobody attacked.

**Cause.** [The wait for a deep rival](known-K23-deep-rivals-are-executed.md) began only once its whole fork had been fetched, so the two added up. From 65,536 blocks on that wait was 96 s and not 30,
which broke the promise by itself. It rested on an estimate of a minute for the journey, which on real processes takes 12 to 18 s.

**Fix.** The wait of 96 s is gone. The 30 s run from when the consensus layer first asks for the rival, whether or not it has arrived. The order of rivals and the pause between two are as before.
Once the fork is there, the first question never takes the turn, so that one journey judges the terminal block and its payload.

**Test.** `TestTheWaitForADeepRivalRunsWhileItsForkIsFetched`, whose control is a fork that is there at once, `TestARivalWhoseWaitEndedDuringItsFetchIsJudgedInOneJourneyWithItsPayload`
and `TestTheDeepestRivalWaitsNoLongerThanAnother`. What is left: `TestKnownIssueTheForkOfALongCutTakesOverThreeEpochsToFetch`.

**Cost.** A staker and a miner can again buy a detour of any length with a stall of 30 s, as the README's known issues say. An honest cut was put first.

**Tried against it.** The tester's script, one run each: 209 s at 66,000 blocks, and 37 s at 5,000. Of the 209 s, 163 were the fetch from one peer at its default pace, and the rest three journeys.
Nothing was tried to shorten either. A node cannot vote for a chain that it has not executed, so some length of cut will always pass three epochs.
In a first form of the fix, a forged payload had 1,039 blocks undone in place of 519. That is why the first question waits. No attacker was played on whole nodes.
