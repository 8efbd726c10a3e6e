# A liar's early `now` silenced a feed for good

**How it showed.** The honest node was busy for the first second. A liar said that nothing was final, so `now` was the beginning, which the honest node had pruned. The liar then said `busy` of the old blocks, or gave one every 20 s.
The feed never came to a new payment, in either library. The guide said that an early `now` only brings older payments too.

**Cause.** A feed passed over old blocks only once every node had said that it lacks them.

**Fix.** Until it has read a recent block, a feed that began with `now` looks every 30 s whether some node lacks its next block. If so it goes on from one that is an hour older than its start. `FollowSince` does that for Go and for `webhooks`.

**Test.** `TestALiarsEarlyNowCannotSilenceAFeed` and its twin in the SDK, which failed before the fix.

**Cost.** While such a feed waits, as before the handoff, Go asks each node for one more block every 30 s. It may now pass over payments from over an hour before its start, if one node says that it lacks them, though another has them.
A library that is given a saved cursor does not know that moment, and still waits, with warnings: `TestKnownIssueALiarHoldsUpAFeedFromASavedCursorThatItMadeTooEarly`.

**Tried against it.** The first draft went by this machine's clock alone, and lost new payments when that was three hours ahead. So the moment is also dated by the chain: `TestAClockThatIsHoursAheadMakesAFeedPassOverNothing`.
A second reader still [lost new payments with a fast clock](review-merchant-a-fast-clock-skips-payments.md), and [older ones beside honest nodes](review-merchant-a-feed-skips-what-its-nodes-hold.md).
