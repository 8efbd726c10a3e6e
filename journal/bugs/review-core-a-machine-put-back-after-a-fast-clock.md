# A machine that is put back after a shared fast clock took itself for a twin

**How it showed.** In one simulated storm, every clock was 12 s fast for 16 s, and the validators voted. Seven seconds after the clocks were put right, one machine was put back to an older snapshot.
It heard a notarization with its own key for a slot that was yet to begin, and gave the key up. The storm was of a build whose fillers thin out at once, but the test needs no filler.

**Cause.** A vote for a fresh slot proves a twin only if no earlier run can have cast it. A run on a fast clock can, and only the signing record says so.

**Fix.** One such vote is now only a suspicion. The node starts anew, as an operator's restart would have it do: it takes the key to have no record, counts fresh slots from later, and listens for at least 8 slots.
A twin goes on voting, and its next vote is the proof. The node's own do not, since honest peers repeat only the last.

Hostile peers that are all of a node's can replay each vote of the fast run as its slot begins. Those are the very inputs that a working twin gives, so no rule can end that.

**Test.** `TestANodeThatVotedOnAFastClockAndLostItsRecordListensAgainAndThenVotes` and `TestAKeyWhoseVoteIsNotInItsRecordSitsOutAStalledRound`. What is left is `TestKnownIssueVotesOfAFastClockThatAreReplayedOnTimePassForATwins`.

**Cost.** A real twin is reported some 6 s later, and signs nothing slashable meanwhile. If the older node is cut off in just those seconds, the newer begins to vote, as it would had the cut come before its start.
If finality needs the key, it waits for `validator adopt`, as it did after the restart.

**Tried against it.** `TestOnceItsKeyIsSeenToVoteNeitherASampleNorAStallEndsTheWait`, and real twins on whole processes in `TestAKeyStartedOnASecondNodeFallsSilentThereAndIsNotSlashed`.
The bug itself was one storm in 583 seeds, and was not played on whole nodes.
