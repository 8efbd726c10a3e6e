# A quorum that had been set back waited for operators once its clocks were right

**How it showed.** A second reader stepped every clock back by a minute, let the chain go on, and put them right. Finality did not return. Before
[the fix for fast clocks](clocks-K4-a-quorum-on-one-fast-clock.md) it returned in 68 s. That fix's own test stepped back by five hours, so its chain never went on under the slow time.

**Cause.** A quorum agreed with the slow time, and the right one was then a jump ahead of over 35 s.

**Fix.** After a step back of over 35 s the node keeps the earlier time as the agreed one, in memory and in its home. Smaller steps are not kept, or they would add up on a clock that runs fast.

**Test.** `TestAQuorumThatWasSetBackGoesOnByItselfWhenItsClocksArePutRight`, and on whole nodes `TestAQuorumThatWasSetBackKnowsTheRightTimeAgainAfterARestart`.

**Cost.** A quorum that rebooted with a fast clock, and was put right, can jump to that fast time again on the same boot. So can one whose step back was made good by slewing.

**Tried against it.** `simulate --runs 200` and the planted bugs. A quorum that *reboots* with the slow clock has no earlier time to keep, and is [another bug](review-keys-a-quorum-that-boots-slow.md).
A second reader put the clocks right in two steps, at a restart and at a reboot, and stepped them too far ahead before and after. Finality returned each time, and nothing was final ahead of time.
