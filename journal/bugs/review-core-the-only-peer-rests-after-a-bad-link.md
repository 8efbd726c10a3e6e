# After a bad link was mended, the only peer that had the chain was still rested (partly open)

**How it showed.** Found by the tester of [the fix to fetches by hash](review-core-fetches-by-hash-starve-the-catch-up.md), on real processes. A link between two sides, neither a quorum, reset each connection after 16 KB for 4.5 minutes.
Once it was mended, finality took from 93 s to over 216 s, with the line idle. Before that fix it had taken 17 to 47 s.

**Cause.** Each failed pursuit doubles a peer's rest, up to 128 slots, and a rested peer was not pursued even if there was no other. Fetches by hash had hidden that, until they were slowed to a block in a slot.

**Fix.** While nothing becomes final and no other claim is ahead, a chosen peer is pursued after 8 slots of rest.

**Test.** `TestInAStallTheOnlyChosenPeerThatIsAheadRestsForEightSlotsAtMost`, whose controls are a caller and a chain that finalizes.

**Cost.** In a stall a chosen liar leads more of the pursuits. So an honest claim more often waits out one, which takes 45 s at most unless that peer is resting too.

**Tried against it.** The tester's script then took 21 s and 26 s. The same tester saw block gossip stay dead for a minute after many reconnections, which was not traced.
A reader saw that a liar's claim cancels the shorter rest (`TestKnownIssueALiarKeepsTheOnlyHonestPeerRestingInAStall`). To count such a peer as ahead whatever others claim should end that, and has not been tried.
