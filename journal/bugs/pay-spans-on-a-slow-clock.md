# On a slow clock, `--deadline 3h` held for one hour, and `--start 90m` paid at once

**Who found it.** A model that tested the clients.

**How it showed.** The clock was two hours slow, and both commands exited 0. `hold return` also refused a hold that `hold show` called overdue.

**Cause.** Only a transfer's expiry went by a proved block. Spans and deadlines went by the machine's clock.

**Fix.** They go by `Client.Now`, as does the example hotel's deadline. `--sign-only` has no node, and so only the machine's clock.

**Test.** `TestOnASlowClockSpansAndDeadlinesGoByTheChainsTime`.

**Cost.** None. The spans of `statement` and `find` still count from the machine's clock.
