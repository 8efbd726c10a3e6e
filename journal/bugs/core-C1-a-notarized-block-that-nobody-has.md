# A notarized block that nobody has

**How it showed.** A validator with 1% of the stake, as first rank, had hosts with 66% vote for a block, and then for eight better ones. It flooded them with forks until they
deleted the first, and then published its notarization. Nothing was ever final again, and a restart did not help.

**Cause.** A fork was spared only while it was in the signing record, which has the last eight votes.

**Fix.** An opener that the node has voted for stays until its head is at a later position (`Core.needed`). After a restart that goes for every opener on the disk.
Forks that must stay no longer count towards the 64, whatever their reason. The simulator checks the invariant, `kept`, after every step that writes to a disk.

**Test.** `TestABlockThatWasVotedForStaysUntilTheHeadIsInALaterRound` and `TestForksThatMustStayLeaveRoomForOthers` in the core. `TestANotarizedBlockIsKeptByThoseWhoVotedForIt` in the simulator.

**Cost.** The blocks of one open round are bounded only by how fast a node executes and votes. A new one must beat the head, so the supply ends with the first honest filler.

**Tried against it.** The first fix kept them only until the node left the round, and [was got round](bounds-B1-voted-blocks-deleted-after-the-round.md). The review's attack on ten whole processes was run again, and finality went on.
A planted bug deletes voted forks, and `kept` must catch it.
A second reader went through trimming, restarts and the ends of eras, by reading only, and found no way to have a voted block deleted.
Given an ever better valid opener every 50 ms in the simulator, a node held 123 blocks at most, and finality was back in 9 s.
