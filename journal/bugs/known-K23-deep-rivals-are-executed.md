# Each rival that a proposer named had the chain undone and redone (partly open)

**How it showed.** Five terminal blocks on one fork, 60 deep, were named in turn. Each time the engine undid its chain, executed the fork and came back: 595 blocks undone in all.
With 11 full blocks on each side, one such detour took 4.5, 4.8 and 12.6 s on a busy machine. That is 0.4 s or more for each block of depth, so some 240 would pass three epochs.

**Cause.** The store holds one state, so a deep fork is judged by moving there. Nothing limited how often a proposer might ask for that, but its turns.

**Fix.** The engine treats a deep rival as if it had yet to arrive, until a quorum has notarized a block on it or it is still asked about 30 s later. No voting rule changes: the block is pending,
so it gets no vote and holds up no backup, and it is asked about only while its chain would beat the head. That ends once any other payload is notarized.
Rivals that are still asked about go in the order in which they came, with 30 s between them [until they are overdue](review-core-pauses-between-rivals-added-up.md). So one that a split network needs is judged in the end, even if [forged payloads take its turns](review-core-forged-payloads-take-a-rivals-turns.md).
A fork of up to 256 blocks and 65,536 transfers, as an ordinary cut leaves, waits only if another was judged in the last 30 s.

The count of 32 rivals does start again with the process. That is no bug: a peer cannot restart a node, each start lets in only as many again, and the 30 s start again too.

**Test.** `TestAProposerThatNamesADeepRivalInEachTurnHasNothingUndone`, `TestOnlyTheFirstOfManyRivalsOnAShortForkIsJudgedAtOnce`,
`TestDeepRivalsThatAreStillAskedForAreJudgedInTurnWithAPauseBetween` and `TestADeepRivalThatAQuorumHasNotarizedIsJudgedAtOnce`.
What is left: `TestKnownIssueARivalThatIsAskedForLongEnoughHasTheWholeChainUndone` and `TestKnownIssueRivalsThatAreSlowToJudgeHoldANeededOneUpForThreeEpochs`.

**Cost.** If a cut across the threshold leaves two forks longer than that, and neither side a quorum, the handoff settles up to 30 s later after the healing.
The fetch of the fork [counts towards that wait](ledger-a-long-cut-waits-after-its-fetch.md). A wait of 96 s for the deepest forks was tried, and undone, since it held honest cuts up too.

**Tried against it.** An invalid payload in every slot, on a rival that was first in line, had one detour and delayed the next rival by 30 s.
On six whole nodes in virtual time, cut in half across the threshold, a payload was final 5 s after the healing with forks 72 deep, and 36 s after with forks 721 deep. No attacker was played on whole nodes.
By reading: a miner's deep fork and about four first ranks in a row, just at the handoff, still buy one detour, which is as long as the fork is deep. So does a stall.
To judge a fork beside the chain, with nothing undone, was not built: the states of both forks and an hour of the fork's ids would have to be held apart from the store.
A named rival's fork is fetched whatever its size.
A second reader found [two ways to have one detour after another](review-core-one-detour-bought-any-number.md), and showed on one engine that a forged payload still had 1,039 blocks undone after its wait. It is 519 now that one detour judges the rival and its payloads.
The queue was [a new lever](review-core-pauses-between-rivals-added-up.md), and is still one with rivals that are slow to judge. By reading, their beacon chains must beat the head all that time.
