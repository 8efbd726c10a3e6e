# On 12 Mbit/s a paused node did not come back

**Found** by a model that tested overloads. At 1,000 payments a second, a node that was paused for 14 s said `syncing` for as long as the load lasted, which broke `labelled`. Once a node did so with no fault.

**Cause.** Its links were all new, so each flooded it and it flooded each. What did not fit waited in the kernel, came after its block, and took the line from the blocks. Datagrams then took the overflow for loss, and added to it.
And while its relay was late, it fetched what each block lacked five to seven times over.

**Fix.** A link with a backlog is relayed nothing. A new upstream peer begins lazy. A returner counts as behind until it has settled at the head. A stall just after a queue begins no datagrams. Second requests stop while answers come in vain. [The measurements](../narrow-and-jittery-lines.md).

**Tests.** `TestNoQueueOfOldTransfersBuildsUpForAPeerWhoseLineStalls`, `TestANodeThatLostEveryPeerHearsOnlyTwoUntilItIsAtTheHead`, `TestSecondRequestsThatKeepBringingCopiesStop` and `TestAStallThatOutlastsTheQueueWhichCausedItProtectsNothing` failed without their fixes.
Package plumtree tests each rule, and `scenarios/lossy/pause-on-a-narrow-line.toml` plays the whole, as root.

**What is left.** It is back after 20 to 36 s, in six runs of six, where the aim was 15.
