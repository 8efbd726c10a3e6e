# A stopped `pay --again` advises a repeat that pays nothing

**Found by** a model that tested the exit codes.

**How it showed.** Stopped before it signed, it exited 3 and said to repeat it with no `--again`. That exited 0 with the first transfer, and a warning.

**Cause.** The advice after a signal, which came with the fix of exit codes, is given whether or not a transfer was saved.

**Open.** No fix has been tried, and it has no test yet. That fix stays, since the bug that it replaced could pay twice.
