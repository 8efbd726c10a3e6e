# Three peers that fill a narrow line with junk hold a fetch for minutes (open)

**How it showed.** On a line of 2 Mbit/s, three strangers each sent 12 MB of junk at 0.6 Mbit/s, while the one honest server was busy for 20 s. A full block came 2 min 58 s after that server was free.

**Cause.** [A probe](review-engine-three-drippers-hold-a-fetch.md) is dropped after 6 s unless it is clearly the quickest, and on a full line it cannot be. An answer is checked only once it is whole.

**Fix.** None yet. Three rules were built: keep a probe that comes at 0.6 of the best speed, at a quarter of it, or always. The block came after 2 min 58 s, 3 min 16 s and 3 min 16 s, and beside six strangers after about six minutes.
To refuse an answer that is larger than its headers allow was not built. With the junk cut to 5.5 MB, as that rule would have it, the block came after 1 min 23 s, or 1 min 45 s beside six.
But it needs a tight bound on the rest of a body, or a leg of many blocks would allow as much as now. To check blocks as they arrive would stop junk, but needs answers in parts. The strangers are banned when their answers end.

**Test.** `TestKnownIssueThreePeersThatFillANarrowLineWithJunkHoldAFetchForMinutes` (slow), which is expected to fail. Its control has no strangers.

**Cost.** None.

**Tried against it.** That test, under each of those rules.
