# A feed begun in a stall skipped payments that its node held

**How it showed.** Found by a reviewer of the fix. A feed began with `now` three hours into a stall, with one honest node and a right clock. Finality came back, and the feed read 31 blocks and passed over the next 88, in Go. The SDK skipped too.
Those payments became final after it had begun. A feed begun before the handoff reads the mined chain by the same rule.

**Cause.** [The way past a liar](review-merchant-an-early-now-silences-a-feed.md) was taken by any feed that was reading old blocks when its 30 s came round.

**Fix.** It is taken only if some node says that it lacks the next block. Where the honest nodes have the blocks, a liar cannot hold them back.

**Test.** `TestAFeedBegunInAStallPassesOverNothingThatItsNodesHold` and its twin in the SDK, which failed before the fix.

**Cost.** A feed whose `now` is too early reads all that its nodes hold, which is slow on an old chain.

**Tried against it.** `TestALiarsEarlyNowCannotSilenceAFeed` still passes. A second node that lacks only the first few blocks makes it skip none.
One that goes on saying that it lacks them, truly or not, still has the feed pass over those from over an hour before its start. To ignore it would let a liar that drips old blocks silence the feed.
`TestKnownIssueOneNodesWordMakesAFeedBegunInAStallPassOverOldBlocks`
