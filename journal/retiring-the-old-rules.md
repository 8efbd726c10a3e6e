# Retiring versions 1 and 2

**Problem.** The tests of the core and the registry took version 1 by default, which no new network runs: 191 of the core's 214 never ran under version 3.
And each change to the core had to work with fillers and suspension too.

**Choice.** The tests take `ledger.NewestVersion`. The node votes only under version 3 and later. The ledger keeps each version's rules, and every hashed field stays.

## What went

Fillers, with their fork choice, suspects and here certificates; suspension, with its list, reports, metric and alert; the immediate burn; the declined exit that counted, which was a known issue;
the check that kept large blocks from the first release's gossip; four methods of `Version`; and docs/old-rules.md.

## A home under the old rules

| Option | Result |
|---|---|
| Refuse to start | A node that slept through the change, or a new one on an old genesis, could never join |
| Halt, as the prototype did | A halt tells the operator to act, and the engine remembers it. Every new node on an old genesis would begin so |
| **Say `behind`, and wait for a checkpoint** | Chosen. The reason names the release that can vote. Export and backup work. The API serves no history, since the disk may be old |

The prototype had four more faults, found by reading it.

- It judged old blocks by the new rules, and so would ban the peers that sent them. The verifier now takes nothing while the finalized block is under retired rules, and blames nobody.
- It took checkpoints that were themselves under retired rules, one after another. Those are refused, so the chain stays as the last release left it.
- A node that had stored its peers' head never asked them for a checkpoint.
- It stopped checking a block's `Presence` certificate. Release 70e3f0b2 bans whoever relays a forged one. To refuse every such block at the door would be as bad, since that release relays a genuine one.

With real processes, catch-up's progress hid the reason from `status`, which also called the node's keys offline. Both are mended.

**One migration still runs at once:** engine/10 becomes engine/11, as it does on 70e3f0b2, which is the only release to go back to. It changes no row.
To put it off would have kept only the way back to 8cc7da15. `TestAHomeThatIsUpgradedTooSoonIsReadAndGoesBackToTheLastRelease` fails if a later format is applied as early.

## What the port found

Two bounds on memory did not hold under version 3. Both were met by changing the code.

- An unfinalized block kept 2,241 bytes, against 1,500. Rounds 64 below the newest block now give up their seats.
- A block that changes the registry kept 5,049 bytes, against 5,000, for an empty map of offenders.

A wrong guess: that a test which passes under both versions tests the same thing. With no fillers a node proposes nothing until a round can be opened, so a test that it *does not* propose passes with no notarization at all.
Deleting each condition of `mayPropose` in turn, before and after the port, showed three tests that had stopped noticing: those of probation, of fetched history, and of a key with no record before genesis.
`TestWhatHoldsAProposerBackDoesSoThoughItsRoundCanBeOpened` now covers those conditions, with probation under version 3. No test notices `aloneSinceGenesis` any longer, which seems to have mattered only for fillers:
a node that holds a notarization has either heard of it or doubts its clock. It is kept.

**Nothing changed under the live rules.** 24 traces of the simulator, from 8 seeds under versions 3 and 4, are the same to the byte before and after the deletion.

## Tests

Deleted, with the behaviour:

| Of | Tests | Twin |
|---|---|---|
| Fillers | `TestALongStallAddsBlocksEverMoreRarelyUntilAQuorumIsHere`, `TestInALongStallAFillerOutOfTurnNeedsARecentHereCertificate`, `TestBeforeVersion3AQuorumThatIsHereAndNeverVotesAddsABlockInEverySlot`, `TestOnlyTheFirstFillersOfARoundMayBeLarge`, `TestWithoutAQuorumOnlyAMajoritysFillersCarryAnOrdinaryLoad`, `TestAnInvalidOpenerCannotHideBehindAFullFiller`, `TestABackupsChainNeedsALeadOfFourBlocksToBeatTheRankBefore`, `TestANodeThatAloneHasAHeavierChainVotesWithTheNextFiller`, `TestInvalidChainsDoNotKeepTheOtherSidesSuspectChainFromTheEngine` | `TestNoBlockWithoutARankIsTakenOrMade`, which was `TestUnderVersion3NoFillerIsTakenOrMade` |
| Suspension | `TestAValidatorThatIsSilentForAPeriodIsSuspendedLosesNothingAndIsReinstated`, `TestOverlongErasPutSuspensionOffAndNeverBringItForward`, `TestASignThatComesAfterTheMarkStillCostsOneEra`, `TestANetworkFileCanTurnSuspensionOff`, `TestASignIsDueFromAQuarterOfThePeriodAndAtOnceFromTheSuspended`, `TestOnlyThreePercentOfTheSetIsSuspendedInAPeriod`, `TestALargeValidatorWaitsUntilTheAllowanceHasSavedUpForIt`, `TestAnAllowanceThatWasSavedForOneValidatorSuspendsNoOther`, `TestALongStallCountsAsNoMoreThanTwoErasOfSilence`, `TestSuspensionsAndReturnsMakeNoEraShorterAndReturnsShareTheLimitOnJoins`, `TestOneSuspendedSignerShieldsNobodyAndIsPunishedToo`, `TestASuspendedValidatorThatExitsWaitsOutTheWholeWithdrawalDelay`, `TestASuspendedValidatorIsPaidBackThoughTheLastInTheSetCannotLeave`, `TestVersion3PaysOutWhoeverIsStillSuspendedAndSuspendsNobodyElse` | `TestSilenceCostsNoSeatWhateverTheGenesisAsks` |
| Its reports | Two cases of `TestStatusWarnsOfSuspendedStakeAndOfRulesThatTheProgramDoesNotKnow`, which is renamed; the suspended key in `faults_test.go`; that warning in the dashboard's test; that alert's case; signs of the suspended in `odd_blocks_test.go` | None |
| The declined exit | `TestKnownIssueADeclinedExitCountsUnderTheOldRules` | `TestADeclinedExitDoesNothing` |
| Blocks of versions 1 and 2 in the registry | `TestVersions1And2GiveTheStatesOfTheFirstRelease` | `TestVersion3GivesTheStatesOfTheLastRelease`. Its digest was taken before any rule was deleted, and holds since |
| Gossip beside the first release | `TestBeforeVersion3ABlockWithWhatOnlyThatHasIsNotPassedOn` | `TestUnderRetiredRulesANodeTakesAndSignsNothingAndNamesTheReleaseThatCan` |

Changed in what they require, since version 3 has another rule:

| Test | Now |
|---|---|
| `TestABlockThatBreaksARuleIsRefusedAndNotSaved` | One turn after the parent, not three. No rank, a here certificate and a wrong version replace a late rank's gap and a filler's turn |
| `TestReachBeatsHeight` | `TestReachBeatsRank`. A longer fork still loses in `TestAClosingFinalizationMakesOnlyTheBoundaryFinal` |
| `TestWithoutAQuorumOneEarlyOpenerIsFollowedByABlockASlot` | `…ByNoOtherBlock` |
| `TestEverBetterOpenersDoNotPutOffAFiller` | `…ABackup`, from two blocks on, since one is no fault |
| `TestABusyNodeWaitsLongerForANotarizationBeforeItMakesAFiller` | `…BeforeItOffersItsHead`, still by one slot |
| `TestAProposerUsesOnlyFreshSlotsAndEachOnce` | `…AndEachTurnOnce`. It has every rank, and must begin in the third slot after its start |
| `TestABackupWaitsLongerAfterALargeBlock…`, `TestPatienceGoesInCycles…` | The same lengths, counted from the end of the longest gap |
| `TestTheEngineStoresAnOpenerOnlyOnceItIsNotarized` | Ends with a notarization that comes in the child, not with a filler |
| `TestConflictingVotesAreFoundAndCostTheStakeOfThoseInBoth`, `TestALeaverIsSlashableUntilItIsPaid` | The burn comes at payout |
| `TestChurnIsLimitedButSlashingIsNot` | `…ButEjectionIsNot`: offenders leave the set at once, and wait for their payout |
| `TestNoSignOfLifeOrLackOfOneInTheLastThreeEpochsChangesASet` | Requires that boundaries were compared, not that they suspended someone |

Changed only in their set-up:

- Chains of fillers became chains of rounds, in `walks_test.go`, `behind_test.go`, `pastBoundary`, the tests of the lease in a stall (one is now `…MissedTheRoundsBeforeAStall`), and most of `head_test.go`, `blocks_test.go` and `slasher_test.go`.
- A rival has a rank of its own, where a second block would double the first's. The two tests of many votes in one round double it, and wait out its lap.
- The tests of proposing in `clock_test.go`, `fast_clock_test.go` and `slow_clock_test.go` open a round, and host every rank.
- The tests of versions and of signs of life go from the newest version to one after it. Two in `standing_test.go` lost their half under version 1.
- `TestASignOfLifeHoldsForOneChainOneListAndOneAnswer` refuses a sign that says `Suspended`, where it refused one for a list of the suspended that was nil.
- The registry's blocks have a backup's rank, where they had none. `TestAStakeThatVersion2Burned…` writes the old records by hand.
