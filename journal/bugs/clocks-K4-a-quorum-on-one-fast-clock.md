# A quorum on one fast clock finalized the future (partly open)

**How it showed.** Every node was restarted under one time source that was an hour fast. A block became final long before its slot, live transfers were rejected as expired,
and the chain halted once the clocks were right. A jump did the same without a restart, if the wrong time lasted ten minutes. The check from outside met it too (promises, B5).

**Cause.** A node that had just started cast `here` for any time, and one that had jumped gave in after a while. The clocks then confirmed each other.

**Fix.** In part. When a quorum agrees with the clock, the node saves the boot's id and when the machine booted by that clock. A restart on the same boot then sees a jump for what it is.
A node that has jumped ahead by over 35 s never gives in: it waits for over a third of the stake, or for `validator resume`. After a reboot it waits only if the gap is over two weeks.

A node that is silent for a jump also notes its size, and every ten seconds what the clock shows. Operators are apt to reboot such a machine, and that used to end the silence.
Now it lasts if the clock has gone on by less than the jump. If the clock has gone back, it has been put right. If it has gone on further, a blackout is as likely.

Two cases go on by themselves, since they would otherwise halt an honest network for good. A jump of up to 35 s is taken for a correction once that long has passed, as before.
If it was wrong, the chain still returns within three epochs. And time for which the system says that the machine was suspended is no jump ahead.

**Test.** `TestOneFastTimeSourceDoesNotHaltTheChain`, `TestAStartBelievesItsClockUnlessThatHasJumpedOrTheGapIsTooLong` and `TestAQuorumThatRestartsAfterAJumpWaitsUntilOverAThirdIsVouchedFor`.
Across a reboot, `TestARebootDoesNotHideAJumpThatAQuorumHasSeen` and `TestAQuorumThatRebootsAfterAJumpStillWaitsUntilItsClocksAreRight`.
On real processes, `TestValidatorsThatAllRestartOnOneFastClockFinalizeNothingAheadOfTime`. What is left is `TestKnownIssueAQuorumThatRebootsWithOneFastClockFinalizesTheFuture`.

**Cost.** Availability. If two thirds of the stake are rightly stepped ahead by over 35 s at once, finality waits for operators. That takes one slow time source that is put right,
or virtual machines that are all paused without their knowing. So does a blackout of over two weeks. One small file is written after each start or jump.
So does a blackout of one to two times a jump that came just before it: `TestKnownIssueAQuorumThatIsOffForAboutAsLongAsItsJumpWaitsForOperators`.

**Tried against it.** `TestExactlyAQuorumReturnsByItselfFromAnHourOff` and `TestANetworkOnOneMachineGoesOnByItselfWhenThatWakes`. No real machine was suspended or rebooted, and no container was tried.
A first draft asked for operators after any gap of ten minutes. That ended the unattended return from a blackout, which is promised.
A second reader found that [a quorum that was set back and then put right](review-clocks-a-slow-quorum-put-right.md) now halted, and mended that but for a reboot.
One needed node that rebooted with a slow clock in a stall, and was put right, came back by itself in nine simulated runs.
Another reader restarted a quorum after the reboot that followed its jump, with fast and with right clocks, and had only half of it jump. Finality returned each time.
The halt after a blackout of one to two jumps is kept: `validator resume` ends it, and nothing undoes a future that is final.

**Why the rest is left.** This is argument, and nothing of it was built. Take a quorum that boots with a clock that is fast by G, and saw no jump before.

- *Validators that stayed up and disagree* hold a third at most, or there would be no such quorum. After a true blackout of G, a hostile third can sign the very same `here` votes, each at its moment.
  To heed them would let it stop every return. To heed them for a while only delays the same block.
- *Peers' clocks* are signed by no stake, and so prove less still.
- *The halt afterwards.* Blocks are dated by their slots, and a child is later than its parent. So a chain that went on would go on G ahead, and reject as expired every transfer that is signed
  by a right clock to last less than G. To date blocks back instead would revive transfers whose expiry was final, and which their payers may have sent again. That would pay them twice.

**Later.** Validators that stayed up [are now heeded](../witnesses.md), at the price named above. What is left is `TestKnownIssueWithNoWitnessASharedFastClockFinalizesTheFuture`.
