# Right answers from a time server with no reference time were refused

**Who found it.** A model that tried the node against the programs that it relies on.

**How it showed.** All 300 calls to ntpd-rs 1.4.0, which is Debian 13's, failed with `invalid time reported`. With half of a node's servers of that kind, a blackout would have waited for operators.

**Cause.** That release always sends a reference timestamp of zero. The NTP library reads zero as the year 2036, and so found the server's time to be before its last setting.

**Fix.** A reference of zero counts as none. The stratum, the leap indicator and the dispersion are judged as before.

**Test.** `TestAServerThatGivesNoReferenceTimeIsBelievedUnlessItHasLostItsSource`.
