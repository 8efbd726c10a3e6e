# After a bad link was mended, the only peer that had the chain was still rested

**How it showed.** Found by the tester of [the fix to fetches by hash](review-core-fetches-by-hash-starve-the-catch-up.md), on real processes. A link between two sides, neither a quorum, reset each connection after 16 KB for 4.5 minutes.
Once it was mended, finality took from 93 s to over 216 s, with the line idle. Before that fix it had taken 17 to 47 s. A follower of a live chain was kept away for 199 s in the same way.

**Cause.** Each failed pursuit doubled a peer's rest, up to 128 slots, and a rested peer was not pursued even if there was no other. Fetches by hash had hidden that, until they were slowed to a block in a slot.

**Fix.** No rest is longer than 8 slots. A first fix gave that only to a chosen peer, in a stall, with no other claim ahead. A reviewer saw that a liar's claim cancelled it.
Long rests kept little from liars: claims take turns whatever their rests, and a liar that drips one true block is never rested at all.

**Test.** `TestAPeerRestsForEightSlotsAtMost` and `TestALiarDoesNotKeepTheOnlyHonestPeerResting`.

**Cost.** A peer that always fails can lead a pursuit after each 8 slots, where it had been 128. So an honest claim more often waits out a turn of every chosen liar, which is up to 45 s for each.
With three silent ones, finality still took 99 to 138 s to return. Before this fix it took 62 s in one run, and over 200 s in another. [That is partly mended](review-core-silent-liars-lengthen-each-others-turns.md).
Two chosen liars can take turns ahead of an honest caller, until their third failures have them dismissed, or it stands in as a chosen peer.

**Tried against it.** The tester's script with slots of 500 ms: finality came back in 4 to 7 s, in four runs. The slow tests of catch-up, with their liars and drippers, pass unchanged. A tester then played silent liars on real processes, and found the cost above.
