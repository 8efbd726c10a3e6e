# A quorum that booted with a slow clock waited for operators once that was set

**How it showed.** Every machine rebooted a minute slow, as one with no clock battery does from the last time that it saved. The chain went on once that clock had passed the last block.
When the clocks were set, finality did not return.

**Cause.** The quorum had agreed with the slow time, so the right one was a jump ahead of over 35 s.

**Fix.** In part. A node that boots over 35 s behind a certified block knows that its clock is wrong. It votes once the clock has passed that block, as before, but takes no time as agreed
until steps ahead have made good what it saw, or for an hour. The step is then judged as if it had come before the start: it is followed if it is under two weeks.

This does not reopen [the fast clock](clocks-K4-a-quorum-on-one-fast-clock.md) on the same boot. It needs a boot on which no quorum has yet agreed, and it allows just what a wrong time at that boot would.
The bar is 35 s because a jump that is followed can put a block that far ahead, and a right clock is then behind it.

A clock that is slow by less than the blackout lasted is behind nothing. That node sees a shorter blackout and then a jump, so it still waits. So does one that restarts between passing the block and the step.

**Test.** `TestAQuorumThatRebootsBehindItsLastBlockGoesOnByItselfWhenItsClocksAreSet`. What is left is `TestKnownIssueAQuorumThatRebootsWithOneSlowClockWaitsForOperatorsOnceThatIsRight`.

**Cost.** If such a quorum is first set by a time source that is fast, it finalizes the future, as it would had that source been quicker than the node's start.

**Tried against it.** `TestAQuorumThatRebootedSlowFollowsNoOtherJumpAhead` steps by a year, a second time, and after the hour.
A second reader set the clocks in two steps, one by one, and before they had passed the block, and booted only half of them slow. Finality returned each time.
The cost is shown by `TestKnownIssueAQuorumThatRebootedSlowFollowsAFirstStepThatIsWrong`. The fix stays: that takes a reboot and a fast source, as the open bug does, where the old halt took no wrong source at all.
