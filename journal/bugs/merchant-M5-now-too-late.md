# One slow node made `now` too late

**How it showed.** A node waited 1.8 s before it looked up its newest block. A payment that became final meanwhile never reached the feed.

**Cause.** `now` was the highest answer of any node, whenever it was read.

**Fix.** Each answer vouches only for the blocks dated at least its wait before its newest. The wait is timed by the monotonic clock. The last such block is found by bisection, from the top. At first a prompt answer also vouched for blocks dated before the call by our own clock. With that clock ahead, a slow first answer still lost up to two seconds, so it no longer counts at all. Statements want the newest block, and now ask `Client.FinalHeight`.

**Test.** `TestASlowNodeCannotMakeNowTooLate`, `TestWithAClockAheadNoFirstAnswerMakesNowTooLate`, and their twins in the SDK.

**Cost.** `now` is usually one block early, so a feed hears of the payments in the newest finalized block. Fixing it takes one more call, or some 25 after a slow answer.

**Tried against it.** A slow node alone; a clock that is a minute ahead, with every wait up to two seconds. Stepping back one block at a time was dropped, since after an outage of minutes it would never finish in its time. The first case was run again on real nodes, and passes.
A second reader made it late with [an outage and a clock that is ahead](review-merchant-an-outage-makes-now-too-late.md).
A second reader went through both libraries and the changed tests, and found nothing. They wrote no new attack.
