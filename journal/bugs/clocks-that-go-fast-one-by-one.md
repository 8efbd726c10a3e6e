# Clocks that went fast one by one finalized the future

Found by a model that tested the time servers.

**Seen.** Four validators' clocks were stepped 12 s ahead, 20 s apart, and their time server was right. A slot 11.9 s ahead became final. Stepped together, they finalized nothing.

**Cause.** Votes of a third confirm a clock for 8 slots, for the sake of slow links. So the right clocks let each fast one in, whatever its servers had said, until the fast ones were a quorum.

**Fix.** Late votes do not confirm a clock that the servers put ahead. Timely ones still do, so false servers alone silence nobody.
To refuse all late votes would shut out a rebooted node on a slow line that has no server. With no server the fault therefore stayed, [until we accepted that for validators](../an-empty-list.md).

**Tests.** `TestClocksThatGoFastOneByOneFinalizeNothingAheadOfTime`, and three cases of `TestWhatVouchesForAClockAfterAReboot`.

**Also.** After a new file changed the servers, `handoff status` reported on the old ones for up to an hour. `TestTheTimeServersOfANewFileAreAskedAtOnce`.
