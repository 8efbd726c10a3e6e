# Slash only forks

**Problem.** Under version 3 one conflicting vote is an offence, so a key must prove what it never signed. It cannot. A snapshot put back after a fast clock,
and two images of one disk, each cost an honest validator its seat. Probation, clearances and exported records narrowed that, and each brought a halt of its own.

**Choice.** Under version 4 the only evidence is two certificates that conflict. Whoever signed both loses everything. Any other double signature is reported by key, and costs nothing.
The price is that an attempt at a fork is free, and that a proposer who doubles its rank is never ejected: one of seven spoiled 21 rounds in six epochs, where version 3 allows it 3.

## What the first design missed

- **Evidence can bring its own set, and nothing proves that set.** That was harmless while any signer was guilty. Now anybody could name a set in which one offender is a quorum.
  To keep every era's hash would change the registry's encoding. The roll already has all who were in a set within the withdrawal delay, so the votes are weighed by that.
  It knows in which era each joined, but only in which slot each left, so it tries each set between the era's last joiner and the next. A first idea weighed only those who had joined by that era.
  It made the last survivor of a forgotten set its whole stake.
- **Lone offences shielded forks, twice.** A member's ballot keeps one finalize, and gossip carries one piece of evidence against each member. Forkers could have filled both beforehand. Certificates now have their own place in each.
- **A second block in a turn was relayed whatever its duty,** since it ejected its proposer. Now it must be able to double its rank.
- **Those whom version 3 convicted and spared could have forked for nothing.** They can now be convicted again. Their earlier forfeits no longer rise.

## The boundary

Evidence is judged by the block that carries it. So version 4 forgives what version 3 had not convicted, and punishes a fork of either.
A block of version 3 can still slash a header of the next era. So a node keeps probation until a block of version 4 is *final*, which also suits one that is behind.
Probation stays at the genesis block too: without it, two of three importers of one export signed at a launch, where there is no vote to hear a twin by.

## Two halts that went with it

- **A vote taken for a twin's.** To wait for a second vote was undone once, since a real twin could then be slashed. It is back for version 4.
  It no longer takes the key's record away, because a signer's standby hears its own keys at every start.
- **Engines that are down.** Such a validator casts no finalize while rounds finalize, and so keeps no turn. To go by `syncing` alone also held back nodes that had just left a stall, so it must have been silent for three slots as well.

Nothing is deleted yet: version 3 still needs probation, clearances, exported records and `forfeit.go`.

## Tests that changed

These now name version 3, and are otherwise as they were.

| Tests | Their twins under version 4 |
|---|---|
| The registry's that convict by two blocks: all on `newWithLongDelay`, and `TestAKeyThatIsStakedAgain…`, `TestClaimsReturnStakes…`, `TestChurnIsLimited…`, `TestALeaverIsSlashable…`, `TestNothingInTheLastThreeEpochs…`, `TestStakeIsConserved…`, `TestEvidenceMayCount…`, `TestAStakeThatVersion2Burned…` | `registry/fork_test.go`. The property tests have none |
| The core's of lone evidence: `TestConflictingVotes…` (three), `TestEvidenceCannotBeRepeated…`, `TestEveryOffenderIsConvicted…`, `TestABlockIsRelayedWithASet…`, `TestAnOffenderHas…` (two), `Test…AboutToLapse…` (two), `TestAnOldCopyOfAWholeHome…` | `core/fork_evidence_test.go` |
| `TestVotesThatAnOperatorHandsIn…`, `TestAValidatorThatVotesBothWays…`, `TestUnderLoadOneValidatorJoins…`, the scenarios `offences` and `slashed-then-killed` | `TestUnderVersion4ALoneOffenderIsReportedAndOnlyAForkIsSlashed`, the scenario `attackers` |
| The driver's `evidence_test.go`, and `TestEvidenceThatCountsAnUnregisteredKey…` | The forks in `TestEvidenceThatWaitsForABlockOutlivesAPowerCut` |
| `TestTheLayersAgreeOnEveryUnitOfStake…` | None: the payouts of version 4 are among those of version 3 |
| `TestAnEquivocatorSpoilsOnlyAFewRounds` | `TestAnEquivocatorThatIsNeverSlashed…` |
| `TestAKeyOnProbation…`, `TestAClearanceLets…`, `TestAKeyThatIsCopiedIn…`, `TestAKeyThatIsImportedInASigner…` | `TestUnderVersion4ProbationHoldsNoKeyBack…`, `TestOnlyOneOfTwoCopies…` |
| `TestAStartingNodeFindsATwin…`, `TestACopyOfAKeyThatHasHeardItVote…` | `TestATwinThatIsTooSlow…`, `TestUnderVersion4OneCopyOfAKeyGoesOn…` |

The known issues of snapshots, adopted copies, false twins (two) and engines became ordinary tests, each of which requires the fix under version 4, or is beside one that does.
`TestAnEraThatSeemedNewToASlowClock…` has another key, since its own was in a certificate that it is shown. The transcript `two_terminal_blocks.txt` is a block further on at its end.
The simulator's audit admits a second block in a turn only under version 4, if the first was signed ahead of time and the record lost since.
