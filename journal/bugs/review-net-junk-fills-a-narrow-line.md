# Three peers that fill a narrow line with junk hold a fetch for minutes (open)

**How it showed.** On a line of 2 Mbit/s, three strangers each sent 12 MB of junk at 0.6 Mbit/s, while the one honest server was busy for 20 s. A full block came 2 min 58 s after that server was free.

**Cause.** [A probe](review-engine-three-drippers-hold-a-fetch.md) is dropped after 6 s unless it is clearly the quickest, and on a full line it cannot be. An answer is checked only once it is whole.

**Fix.** None was tried. To keep every probe would starve honest fetches on such a line. To check blocks as they arrive would stop junk, but needs answers in parts. The strangers are banned when their answers end.

**Test.** `TestKnownIssueThreePeersThatFillANarrowLineWithJunkHoldAFetchForMinutes` (slow), which is expected to fail. Its control has no strangers.

**Cost.** None.

**Tried against it.** Only that test.
