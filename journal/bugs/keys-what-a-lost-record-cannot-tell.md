# Four faults that follow from a missing signing record

**Who found it.** The models that tested keys, and the simulated storms.

**How it showed.** Finality waited for `validator adopt`, a key was slashed, or a key fell silent. The log did not name `adopt`.

**Cause.** In each row, two pasts leave the node the same disk, clock and messages. A rule must act alike in both.

| The past in which the fault shows | The past that looks the same | What the other choice would do there |
|---|---|---|
| Over a third lost its records, and finalized nothing in the stalled round | It finalized a block there, and only a merchant holds the certificate | Voting finalizes a rival of a final block |
| A key's node stopped on probation, and the chain stalled later | Its twin had yet to answer, went on, finalized in the stalled round, and died | Voting is slashable |
| A node proposed early on a fast clock, and was put back to a snapshot | It was only off | Never to use a turn that it may have used is never to propose, since nothing bounds how fast a clock was |
| A node hears its own vote for a fresh slot | [A twin cast it, and was then cut off](review-keys-a-twin-that-was-heard-once.md) | Going on is slashable, as it was when that was built |

**Fix.** The log now names the fault and its remedy each minute, once a key has sat out for ten slots. The rest stays open. For the second row, [a record from the start of probation](keys-a-stall-that-began-on-probation.md) is just the other choice.

**Test.** `TestTheLogNamesTheRemedyWhenFinalityWaitsForAKeyWithNoRecord`. For the rows:
`TestKnownIssueFinalityWaitsForOperatorsIfOverAThirdHasLostItsRecords`, `TestKnownIssueAKeyWhoseNodeStopsOnProbationSitsOutALaterStall`,
`TestKnownIssueANodeThatIsPutBackJustAfterAFastClockSignsATurnTwice` and `TestKnownIssueANodeThatVotedOnAFastClockAndLostItsRecordTakesThatVoteForATwins`.

**Cost.** None.
