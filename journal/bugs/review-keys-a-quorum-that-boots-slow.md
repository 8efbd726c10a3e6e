# A quorum that booted with a slow clock waits for operators once that is set (open)

**How it showed.** Every machine rebooted a minute slow, as one with no clock battery does from the last time that it saved. The chain went on once that clock had passed the last block.
When the clocks were set, finality did not return.

**Cause.** The quorum had agreed with the slow time, so the right one was a jump ahead of over 35 s.

**Fix.** One was built, and undone. A node that booted over 35 s behind a certified block took no time as agreed until its clock had been stepped, or for an hour, and followed any step of under two weeks.
That ended the halt for such clocks. But a quorum whose first step came from a fast source then finalized the future, and a wrong answer is worse than a wait that `validator resume` ends.

The block shows only the least by which the clock is slow. The rest is the time for which the machine was off, which no node knows. So the safe form of the rule would follow a step of up to 35 s
more than that least. It would help only after a blackout of under 35 s, and was not built.

**Test.** `TestAQuorumThatRebootedSlowDoesNotFollowAFirstStepThatIsWrong` failed with the fix. The halt is `TestKnownIssueAQuorumThatRebootsWithOneSlowClockWaitsForOperatorsOnceThatIsRight`.

**Cost.** The halt is back for clocks that begin over 35 s behind the last block, and pass it before they are set.

**Tried against it.** `TestAQuorumThatRebootedSlowFollowsNoJumpAhead` steps by a year, a second time, and after an hour. `TestAQuorumThatRebootsBehindItsLastBlockGoesOnByItselfIfItsClocksAreSetSoon` has the cases that need no operator.
A step that comes before any quorum has agreed with the clock is still taken for a gap, as [a fast clock at the boot](clocks-K4-a-quorum-on-one-fast-clock.md) is.
