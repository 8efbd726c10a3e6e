# A feed begun in a stall skipped payments that its node held

**How it showed.** Found by a reviewer of the fix. A feed began with `now` three hours into a stall, with one honest node and a right clock. Finality came back, and the feed read 31 blocks and passed over the next 88, in Go. The SDK skipped too.
Those payments became final after it had begun. A feed begun before the handoff reads the mined chain by the same rule.

**Cause.** [The way past a liar](review-merchant-an-early-now-silences-a-feed.md) was taken by any feed that was reading old blocks when its 30 s came round.

**Fix.** That way is gone. Blocks are passed over only if every node says that it lacks the first, and then the feed says which they are.
A first fix took it only if some node said so, which left one node's word enough to lose payments in silence.

**Test.** `TestAFeedBegunInAStallPassesOverNothingThatItsNodesHold`, `TestOneNodesWordMakesAFeedPassOverNothing`, `TestAFeedSaysWhichOldBlocksItPassesOverWhenEveryNodeLacksThem` and their twins in the SDK. Each failed before its fix.

**Cost.** A feed whose `now` is too early reads all that its nodes hold, which is slow on an old chain. A liar that made it so can hold it up again, with warnings: `TestKnownIssueALiarHoldsUpAFeedWhoseNowItMadeTooEarly`.
So it can after a restart: `TestKnownIssueALiarHoldsUpAFeedFromASavedCursorThatItMadeTooEarly`, `TestKnownIssueALiarHoldsUpWebhooksThatHeardNoOtherNodeBeforeARestart`.

**Tried against it.** A second node that lacks the first few blocks, or all of them. A liar that drips old blocks, which is now warned of too.
To pass over safely would take proof that a block was final before the feed began. No header says what was final when it was made, and a node ties an old block to its newest finalization.
