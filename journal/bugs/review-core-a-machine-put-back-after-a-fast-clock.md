# A machine that is put back after a shared fast clock takes itself for a twin (open)

**How it showed.** In one simulated storm, every clock was 12 s fast for 16 s, and the validators voted. Seven seconds after the clocks were put right, one machine was put back to an older snapshot.
It heard a notarization with its own key for a slot that was yet to begin, and gave the key up. The storm was of a build whose fillers thin out at once, but the test needs no filler.

**Cause.** A vote for a fresh slot proves a twin only if no earlier run can have cast it. A run on a fast clock can, and only the signing record says so.

**Fix.** One was built, and undone. The first such vote only had the node start anew and listen for 8 slots, and a second one proved the twin. That ended the silence where peers were honest,
but it [let a real twin be slashed](review-keys-a-twin-that-was-heard-once.md). A node whose twin votes once and is then cut off has the same inputs as this one, so whatever rule lets the one go on lets the other too.
Silence is the lesser harm: a restart ends it, and the node reports the key as `silent`.

**Test.** `TestKnownIssueANodeThatVotedOnAFastClockAndLostItsRecordTakesThatVoteForATwins`. Its control, in which the record is kept, is `TestANodeWhoseClockWasSetBackDoesNotTakeItsLastVoteForATwins`.

**Cost.** None.

**Tried against it.** It was one storm in 583 seeds, and was not played on whole nodes.
