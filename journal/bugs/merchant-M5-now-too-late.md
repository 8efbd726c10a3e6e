# One slow node made `now` too late

**How it showed.** A node waited 1.8 s before it looked up its newest block. A payment that became final meanwhile never reached the feed.

**Cause.** `now` was the highest answer of any node, whenever it was read.

**Fix.** Each answer vouches only for the blocks dated at least its wait before its newest. The first answer, and those within 250 ms of it, also vouch for blocks dated before the call by our own clock, so that prompt nodes give an exact `now`. The last such block is found by bisection. Statements want the newest block, and now ask `Client.FinalHeight`.

**Test.** `TestASlowNodeCannotMakeNowTooLate`, and its twin in the SDK.

**Cost.** If a block was made during the call, fixing `now` takes a bisection: some 25 more calls on an old chain. If the slow node answers first *and* our clock is ahead, payments made during its wait, of up to two seconds, can still be missed.

**Tried against it.** A slow node alone; a clock that is a minute ahead. Stepping back one block at a time was dropped, since after an outage of minutes it would never finish in its time. The first case was run again on real nodes, and passes.
A second reader made it late with [an outage and a clock that is ahead](review-merchant-an-outage-makes-now-too-late.md).
