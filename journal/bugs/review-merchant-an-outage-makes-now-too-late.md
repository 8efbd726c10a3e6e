# With a clock that is ahead, an outage made `now` too late

**How it showed.** A feed began while its nodes were down for 30 s, on a machine whose clock was a minute ahead. It never heard of those 30 blocks. No node lied.

**Cause.** The fix for a slow node let our own clock date the start for the first answer, however late that came.

**Fix.** Our clock counts only for answers in the first two seconds. Later ones are dated by the chain's clock, less the wait. Both libraries do so.

**Test.** `TestNodesThatWereDownCannotMakeNowTooLate`, and its twin in the SDK.

**Cost.** After an outage `now` can be a few blocks early, or in a stall as much as the wait. The first two seconds stayed open, until our clock [ceased to count at all](merchant-M5-now-too-late.md).

**Tried against it.** Only the tests, with a right clock as the control.
