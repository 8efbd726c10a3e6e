# `handoff status` passed time servers that could not end a blackout

**Found** by a model that tested the operator's tools.

**Seen.** With two of three servers 10 s slow, or all three dead for 70 s, the check said "3 of 3 answer". After a blackout nothing was final in 40 s.

**Cause.** The report counted answers, and their times were looked at only once a validator was waiting. After a good poll the servers were left alone for an hour.

**Fix.** A server that is over 2 s from the node's clock does not count, for the check or for `larchmont_time_servers_ok`, and the log names it. Either may be the wrong one, so the remedy names both.
A fast server is left out too, since it would vouch for a fast clock. A node with validators polls every minute, as any node already did after a failure.
To poll only when `handoff status` asks would have left the alert an hour late.

**Cost.** One NTS exchange a minute with each server, from each node with validators. `time_servers` in `/v1/handoff` has a new field, `differing`, which is left out when it is zero.

**Tests.** `TestAValidatorReportsWithinAMinuteThatItsTimeServerHasDiedOrGoneWrong`, `TestATimeServerCountsOnlyIfItTellsTheNodesTime`.
