# Clocks that went fast one by one finalized the future

Found by a model that tested the time servers.

**Seen.** Four validators' clocks were stepped 12 s ahead, 20 s apart, and their time server was right. A slot 11.9 s ahead became final. Stepped together, they finalized nothing.

**Cause.** Votes of a third confirm a clock for 8 slots, for the sake of slow links. So the right clocks let each fast one in, whatever its servers had said, until the fast ones were a quorum.

**Open.** `TestKnownIssueClocksThatGoFastOneByOneFinalizeAheadOfTime`. The fix is that late votes do not confirm a clock which the servers put ahead (`shownFast`, in this file's history).
It held on real processes, but it changes the simulator's schedules, and waits for a run of all seeds and planted bugs.

**Also.** After a new file changed the servers, `handoff status` reported on the old ones for up to an hour. `TestTheTimeServersOfANewFileAreAskedAtOnce`.
