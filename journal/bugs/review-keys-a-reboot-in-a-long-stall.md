# After a stall of two weeks, a node that had run throughout took a reboot for a wrong clock

**How it showed.** Half of the stake was away for fifteen days. The other half ran all that time, and was rebooted as the first came back. Both waited for `validator resume`.

**Cause.** After a reboot a node distrusts a clock that is two weeks past any time that it knows. It knew only its last certified block and its last agreement with a quorum, and a stall renews neither.

**Fix.** A running node saves, once an hour, the latest time that it knows to have come. That is the last confirmed time plus the time for which it has run since, so no jump counts.

**Test.** `TestAfterAStallOfWeeksARebootNeedsOperatorsOnlyIfAllWereOff`. It also follows the runbook for a network that was all off: `validator resume` on over a third of the stake, and a restart.

**Cost.** One small file is written each hour.

**Tried against it.** `TestOneFastTimeSourceDoesNotHaltTheChain` still holds for a reboot that is a year fast. The days of the test are a suspension, and were not run slot by slot.
