# After a busy cut, fetches by hash starved the catch-up (partly open)

**How it showed.** Found by the tester of the fixes to consensus, on real processes, with no attacker. A network was cut 60 to 40 for 300 s while payments filled the larger side's fillers.
Four nodes then had to fetch 12 MB each from one. In 246 s each got some 75 MB by hash and 4 to 11 by range, and nothing became final. The chain grew faster than it was fetched.

**Cause.** Each gossiped filler of the other chain is an orphan, and the core asked for the parent of every block that it held. The inbox keeps 24 blocks for 8 slots, so a walk back over a
longer gap dropped what it had fetched, and began again from the next filler. Four such walks ran at once, and shared the server's `serve_mbit_s` with the ranges, which timed out.

**Fix.** The core remembers the parent of each orphan, even once the block is dropped. A walk that is too long for the inbox asks only for the lowest block that its chain is known to lack,
once in a slot, and again whenever a fetched block connects (`Core.fetchChain`). So it goes down once, slowly, and comes up quickly. No fetch is switched off, and no peer's claim or pursuit has a say,
so a certified block still comes by hash alone, however long its chain.

**What is open.** The fillers must still be fetched, and that takes longer the longer the cut was. On real processes a cut of 10 minutes took 126 s.
[A later fix](review-core-a-cut-of-five-minutes-came-near-three-epochs.md) has the figures for four nodes at one server.

**Test.** `TestALongWalkGoesDownOneBlockInASlotAndOnlyOnce` in the core, beside `TestAGapThatFitsTheInboxIsFetchedAtOnce`, `TestACertifiedBlockIsFetchedHoweverLongItsChain` and `TestALongWalkDoesNotHoldUpTheParentOfAnotherBlock`.
The first and third hold a walk of 150 blocks to that very pace, which is 118 and 116 slots.
`TestFetchesByHashDoNotStarveTheCatchUpAfterABusyCut` has a paced server. `TestFinalityResumesAfterACutInWhichPaymentsWentOn` has whole nodes, and shows the bug only in the runs in which the full chain wins.
`TestKnownIssueTheFillersOfABusyCutTakeOverThreeEpochsToFetch` is for what is left.

**Cost.** A gap of over 24 blocks that no range brings takes up to a slot for each block. So can a shorter one among blocks that are over 32 slots old, while a proposer floods the node with orphans.
The links take under 1 MB. A proposer who fills all 4,096 makes long walks repeat themselves again, though among old blocks they keep their slow pace.

**Tried against it.** The tester's script on real processes: finality came back in 65 s and 53 s, with under 15 MB by hash for each node. With slots of 500 ms and three nodes against three it took 73 s, where it had not come in 246 s.
The simulator's 200 runs, its sieges and the planted bugs. No attacker was written for the links.
