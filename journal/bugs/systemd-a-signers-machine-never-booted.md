# A signer's machine never finished booting without a time service

**Who found it.** A model that tried the node against the programs that it relies on.

**How it showed.** By `systemd-analyze`, `multi-user.target` waited for `larchmont@signer`, which waits for a synchronized clock with no limit.

**Cause.** A target waits for each unit that it wants. `larchmont.target` had been taken out of that order, and the signer's unit had not.

**Fix.** The signer's unit has no default dependencies either, and names those that it still needs. It is enabled as before.

**Test.** `TestTheBootWaitsForNoUnit`, which reads every unit that can be enabled. It replaces a line of `.ci/try-release` that read one.
