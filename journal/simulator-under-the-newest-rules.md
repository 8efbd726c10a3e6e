# The consensus simulator plays the newest rules

**Problem.** A world that named no version played version 1. So 57 of the simulator's 87 tests, and 24 of its 33 general planted bugs, never met the
rules that networks run. With the default changed to version 3, 17 tests failed and four planted bugs went uncaught.

**Decision.** A world plays `ledger.NewestVersion` unless `cast.version` names another. `underEachVersion` plays a story from `OldestVersion` (3) up, which those about
slashing need. `simulate` plays each seed four ways: newest, newest and quick, version 3, and across the change. One seed in eight has a quick network in each of the last two.

**Schedules.** The first seed is the genesis's hash, which covers the version. So each new version would lose the schedules that stories were found for, such as twelve
hostile first ranks in a row. Searching again for each version was the other option. Instead the simulator always takes version 3's seed (`registry.GenesisWithSet`), and no seed of a version 3 story changed.

## What the port showed

- **Several stories passed under version 3 and showed nothing.** Once a stalled round has a block, nobody proposes again. So a fast clock signed nothing ahead, old disks forgot
  no block, and neither half in `two_terminal_blocks.txt` handed off. They now stall a round that has no block yet (`stallEmpty`, and `lag` in transcripts).
- **The longest run that grinding buys does outlast three epochs.** Its test passed, with 84 to 93 s over six seeds, whether the run had 23 rounds or 32. The attacker dated its blocks as early as
  it could, and its run broke off after about a minute. With dates two slots old, 23 rounds take 103 to 115 s, and 32 take 150 s. That is 5 s a round, within what the known issue
  allows for, so this attacker (`outlast`) is now that issue's test. The siege's sixteen first ranks take only 44 s under the newest rules.

## Tests that were deleted

| Test | Why | Twin |
|---|---|---|
| `TestFillersDoNotKeepARoundFromOpening`, `TestFillersOfTheLastRoundDoNotStarveASpoiledRanksOpener` | The attack is made of fillers | None |
| `TestInvalidFillersDoNotKeepASplitVoteFromEndingAfterACut` | The same | None |
| `TestAShortChainDoesNotUndoALongStall` | Only fillers grow a chain in a stall | None |
| `TestFinalityReturnsAsSoonAfterFiveHoursOfASplitVoteAsAfterAMinute`, old form | It counted fillers | Its version 3 form, which now has this name, and allows half the time |
| `TestExactlyTwoThirdsFinalizeAndOneFewerOnlyMakeBlocks` | Those blocks are fillers | `TestExactlyTwoThirdsFinalizeAndOneFewerMakeNoMoreBlocks` |
| `TestABlockShownToOneNodeHoldsItsRoundOnlyUntilAFiller` | A filler ended the round | `TestABlockShownToOneNodeIsOfferedToTheRest` |
| `TestAttackersWithDrawnHabitsDoNotStopFinality`, `TestARunOfTwelveFirstRanksEndsWithinThreeEpochs`, old forms | Their habits made fillers | Their version 3 forms, which now have these names |
| `years vanish`, `years payout` | Suspension | None |
| The planted bug "making fillers still" | Its switch goes with fillers | The audit still refuses a block without a rank |

The attack `fork` was `ambush` with hidden fillers, and its users now play `ambush`. Storms draw their attackers from lists without it.

## Tests that changed

Every `TestUnderVersion3…` lost that prefix, and plays the newest rules.

| Test | Change |
|---|---|
| `TestTranscripts` | Recorded anew. One gains `lag`. In the other, a slot moved from the last step to the one before, so that it still shows the notarization |
| `TestABlockShownToOneNodeIsOfferedToTheRestOnOtherSchedules` (was `…HoldsItsRoundOnlyUntilAFillerOnOtherSchedules`) | The longest wait allowed falls from 32 s to 16. The attack counts as working from 4 s, not 6 |
| `TestAbsentProposersCostNothingAndDroppedVotesLittle` | No comparison with version 2 |
| `TestASeriesOfOpenersDoesNotKeepABackupFromFallingDue`, `TestForksDoNotKeepABackupFromFallingDue` | No filler moves the head. In the second the victim gets no first rank's block, which would end the round by an offer |
| `TestANotarizedBlockOutlivesItsRound` | Three ranks' blocks, since one rank's would be doubled. The attacker has a third, so that it is drawn for them |
| `TestANotarizedBlockIsKeptByThoseWhoVotedForIt` | It passed with no vote for the better blocks, whose rank was doubled. It now waits out a lap, and requires those votes. Their number is no longer exact, so the control with seven is gone. This and the last both fail if a node keeps only the blocks in its signing record |
| `TestAnHonestOpenerIsExecutedInTheEnd`, `TestASpoiledRanksOpenerThatTheRestFollowIsExecutedInTheEnd`, `TestASpoiledRanksOpenerThatForksPushOutIsExecutedInTheEnd` (was `TestASuspectChain…`) | Invalid openers stand in for invalid fillers |
| `TestInvalidOpenersMakeARunOfHostileRoundsNoLonger` | Version 3's schedule of twelve, and 7.3 s a round, not 9. Invalid openers now shorten the run, to a stall of 7 s, so it requires twelve spoiled rounds and not a stall of an epoch |
| `TestJunkDoesNotHideTheBlockThatSettlesARound` (was `…TheFiller…`), `TestASiegeOfOneNodeSeldomHoldsFinalityPastThreeEpochs` (was `TestTheWorstKnownAttack…`) | The same habits, less those that made fillers |
| `TestDoublingSeldomHoldsFinalityPastThreeEpochs` | Was `TestUnderVersion3TheWorstKnownAttack…` |
| `TestARunOfBackdatedFirstRanksHoldsTransfersBackForUnderThreeEpochs` | Was `TestTheLongestRunThatGrindingBuys…`, which claimed too much |
| `TestKnownIssueAThirdOfTheStakeCanHoldFinalityPastThreeEpochs` | Plays `outlast`, and also requires under 6 s a round |
| `TestKnownIssueANodeThatIsPutBackJustAfterAFastClockSignsATurnTwice` | A story under each version, in place of one storm under version 1. It is now tagged `slow` |
| `TestANodeThatIsAloneOnAFastClockProposesNothing`, `TestANodeThatSignedAheadUsesItsTurnsOnceItsClockIsRight`, `TestOldDisksOnOneSlowClockDoNotCostASecondBlock` | The stalled round has no block. The first and last play each version |
| `TestTwoFastClocksAndAWipeDoNotCostASecondBlock`, `TestAnEquivocatorSpoilsOnlyAFewRounds` | Play each version. In the first, no run signs five slots ahead, and none with a shared clock did under version 1 |
| `TestEveryPromiseHoldsInStormsThatTheRulesChangeIn`, `years upgrade` | Change from version 3 to the newest |
| `years partition`, `years split` | No suspension. The control's attacker has 36% |
| `years censor`, `years storm` | Signs of life now only say who is ready, so the rules must change in spite of censors, or amid a storm. The controls silence a host with over a tenth |
| Every siege | A node asks a peer for a chain of a better rank, not a heavier one. `newSiege` waits two slots, as those of version 3 did |

The stories whose invalid fillers became invalid openers, and the two about a backup's falling due, were not tried against a broken core. A doubled rank is passed over, so they may press it less than they did.

## Planted bugs

All run under the newest rules. Those that could cost a stake, and nine about votes and offers, also run under version 3. None of the four that went uncaught was harmless.

| Bug | Why it was missed | What catches it |
|---|---|---|
| Proposing on a clock that nobody has confirmed | The stalled round had a block, so nobody proposed | `TestANodeThatIsAloneOnAFastClockProposesNothing`, in an empty round |
| Barring every slot before the last one proposed | The same | `TestANodeThatSignedAheadUsesItsTurnsOnceItsClockIsRight`, likewise |
| Forgetting the slots proposed ahead of time | A fast clock now signs one block in a stall, and the bug remembers one | `TestANodeThatSignedAheadTwiceUsesNeitherTurnAgain` |
| Two blocks in one turn | Two other guards cover the usual cases | `TestAProposerWhoseParentLosesDoesNotUseItsTurnAgain` |

The last took two wrong guesses. A better parent within the turn is not enough, since `startWindows` then skips that turn. Nor is a second request on the same parent, even with payloads that
differ, since `wouldDouble` withholds the block. It takes a new parent and then a clock that is set back by a fraction of a second, which is no jump, and brings the used turn back.
