# The node's tests play the newest rules

**Problem.** A genesis that names no version is under version 1, and a payload that names none is too. So the harnesses of the consensus process and of the engine
tested rules that no new network runs. Versions 1 and 2 could not be retired while tests voted under them.

**Decision.** Each harness names `ledger.NewestVersion`: `consensustest`, `chaintest`, the clusters of `internal/consensus`, the benches of the mempool and the HTTP API,
the lab's histories, and the promises' networks. A live change of version goes from the one before the newest. The core and its simulator have their own entries.

`consensustest.Chain.Grow` made fillers. It now notarizes each block as its child is made, and finalizes none. That is the only way in which a chain still outgrows
its finality, so the tests of ranges, forks and pruning keep their lengths. It also passes over a slashed validator's rank.

## What the port showed

- **After a cut, a node fetches some blocks twice.** 7 MB of notarized blocks took 3.9 s, where fillers took 0.5 s and final blocks 13 s. The first guess was the limit on requests, but
  with fewer and larger blocks it took 5 s. The cause is the notarization in the server's status, which has blocks fetched by hash beside the ranges. It is only a delay, and was left.
- **The lab's `--release` dropped the version from the genesis,** so such a rehearsal ran under version 1. It now names version 3.

## Tests that were deleted

| Test | Why | Twin |
|---|---|---|
| `TestAHandoffWhoseFirstFinalizationClosesAnEraStandsThoughItIsCalledOff`, old form | Version 2 | Its version 3 form, which now has this name |
| `TestFinalityResumesThoughANeededNodesFillersHavePassedIt` | Fillers | `TestFinalityResumesThoughANeededNodeWasLongCutOff` |
| `TestANodeCatchesUpThroughFillersWithHereCertificatesAndFinalityReturns` | Fillers | `TestALongStallAddsOneBlockAndFinalityReturns`. It no longer looks for a head in an odd slot, since it requires that the head never moves |
| The version 2 halves of `TestKillingEitherProcessAtEachStepOfTheHandoffChangesNoOutcome`, `TestOf1500Validators1000FinalizeAnd999DoNotUntilTheRestReturn` and `TestWithStakeMissingTheNetworkGoesBackToMiningAndALaterDayTakesTheStragglerToo` | Fillers | Their other halves |
| `TestAnAbsentValidatorIsSuspendedAndReinstatedByItsOwnNodeWhileASmallOneStays`, and the first story of the promises' `versions` | Suspension | `TestAnAbsentValidatorKeepsItsSeatThroughManyErasAndVotesOnItsReturn`, and the same story. P65 changed with them |
| `bench catchup --case stalled` | It timed an hour of fillers | None: a stall adds one block |

## Tests that changed

| Test | Change |
|---|---|
| `TestABlackout…` and `TestASplitUnderTheFirstRulesBreaksNoPromise` | The same runs under the newest rules, as `…WithImpatientMerchantsBreaksNoPromise` |
| `TestARollingUpgradeLowersTheFee…` | Now `TestARollingUpgradeChangesTheRules…`. No live change lowers the fee any more but the handoff, so its cheap transfer moved to `TestUnderANewGenesisANewClientPaysTheMinersFeeAndThenTheLowerOne` |
| `TestASignerFollowsTheErasIntoNewRulesAndFromTheFirstAgain`, the promises' `versions`, both tests of odd blocks | They change to the newest version. The consensus process's odd blocks draw `era_slots` in place of suspension |
| `TestLiarsDoNotKeepTheFinalizedChainFromANodeOnAnotherFork` | The dead fork has 30 blocks, not 100. One that is notarized past a rival's finalization needs over a third to cheat. The node is still 60 rounds behind |
| `TestAfterACutAShorterChainWithABetterOpener…` | Now `…ARivalChainWithABetterRank…`, of equal length, since a shorter chain is in an earlier round |
| `TestForksDoNotPushOutAChainThatIsHalfFetched` | Each fork is a rival of a block, where it was a copy of one filler |
| `TestOnlyRangesThatAreNotYetFinalPassTheServersCap` | Its server shows no notarization, as it had none to show before. Its size and limit are the same |
| `TestRangesBringAChainThroughTheTransitionAndAcrossEras` | Its tip is notarized, since the engine's head now waits for that |
| Three tests of catch-up with fillers or a stall in their names | Renamed. They fetch as many notarized blocks |
| Two tests of a replaced genesis's store | "Only proposed" is one block, not two |
| The planner's transcripts `engine_restarts` and `engine_loses_its_disk` | Block 1 has a finalization of its own, so the engine is told of it |
| `TestABacklogOfExpiriesDrainsAndASnapshotBringsWhatItNeeds` | Its blocks have 65,536 transfers, so that they are still full |

## Tests that stay under old rules

None of them votes.

| Test | Why |
|---|---|
| `TestBeforeVersion3ABlockWithWhatOnlyThatHasIsNotPassedOn`, `TestABlockIsInvalidWithABundleBeforeVersion3…`, `TestABundleIsRefusedUnlessTheRulesCarryIt…`, `TestTheMinimumFalls…` | They are about those rules, and now name them |
| The client's fake `growing` | It serves blocks and no counts, as a chain from before version 3 does. Under newer rules a feed rightly pauses to ask it for them |
| The receipts' vectors | They verify old blocks |
