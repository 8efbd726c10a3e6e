# Three commands left root's files in another user's home

**How it showed.** Found by the tester of the operator's tools, on real processes. Run as root, `handoff plan` and `handoff override` left `install.lock`, `node address` a new peer key, and `node backup` before the first start `engine.lock`. The node then did not start, or took no network file.

**Cause.** Each command had to remember to check its user, and these make a file only in passing.

**Fix.** The check is made where the files are: when a lock file or a secret is first made, and in `operator.Install`. Root can still read an address, and back up a home that has run.

**Test.** `TestRootMakesNoLockKeyOrNetworkFileInAServicesHome`, which needs root.

**Cost.** None.

**Tried against it.** The tester's case again, on real processes.
