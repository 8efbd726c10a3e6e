# A liar's early `now` silenced a feed for good

**How it showed.** Found by a fresh reviewer of the merchant's tools. The honest node was busy for the first second. A liar said that nothing was final, so `now` was the beginning, which the honest node had pruned. The liar then said `busy` of the old blocks, or gave one every 20 s.
The feed never came to a new payment, in either library. The guide said that an early `now` only brings older payments too.

**Cause.** A feed passed over old blocks only once every node had said that it lacks them.

**Fix.** Only in part: the feed warns, also while old blocks drip in. A first fix passed over the old blocks after 30 s. That [lost payments in silence](review-merchant-a-feed-skips-what-its-nodes-hold.md), which is worse, and was undone.

**Test.** `TestALiarsEarlyNowCannotHoldUpAFeedInSilence` and its twin in the SDK. The wait itself is `TestKnownIssueALiarHoldsUpAFeedWhoseNowItMadeTooEarly`.

**Cost.** A feed that was begun before the handoff also warns while it reads the older mined blocks.

**Tried against it.** The first draft went by this machine's clock alone, and lost new payments when that was three hours ahead. So the moment is also dated by the chain: `TestAClockThatIsHoursAheadMakesAFeedPassOverNothing`.
A second reader still [lost new payments with a fast clock](review-merchant-a-fast-clock-skips-payments.md), and [older ones beside honest nodes](review-merchant-a-feed-skips-what-its-nodes-hold.md).
