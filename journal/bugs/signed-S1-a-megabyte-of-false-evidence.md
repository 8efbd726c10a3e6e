# A megabyte of false evidence was relayed

**How it showed.** A validator padded a compact block with two sets of evidence that convicted nobody. Every node relayed the megabyte, and the validator lost nothing. With a fifth of the stake, finality was 5 to 8 s later.

**Cause.** That evidence must cost a stake was checked only when a block joined its parent. A block is relayed before that.

**Fix.** A compact block's evidence is verified before it is relayed. Evidence that brings its own set must also cost a stake, and the node keeps it for its own blocks.

**Test.** `TestABlockIsRelayedWithASetOnlyIfItsEvidenceCostsAStake`, for compact and whole blocks.

**Cost.** The evidence of a compact block is verified twice. A block that really slashes someone can still be a megabyte, and can be sent again until the slashing is final.

**Tried against it.** The review's attack on whole processes was run again, and the block was not relayed. That review's fuzzers of rightly signed, odd messages are now slow tests, and pass:
`TestOddBlocksHarmNoHonestNode`, `TestTheLargestOddBlockHarmsNoHonestNode`, `TestAVerdictDoesNotDependOnThePath` and `TestOddVotesKeepNoCertificateFromForming`.
