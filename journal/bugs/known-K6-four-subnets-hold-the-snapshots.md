# Four subnets denied a server's snapshots to a long fetch

**How it showed.** Four readers each kept an old snapshot. A fifth began on the newest, and lost it as soon as two newer ones were on offer, again and again. Beside three readers it kept it.

**Cause.** A server keeps only four old snapshots, the oldest first, since each can come to a copy of the whole state. A node always began at the newest.

**Fix.** A node that has lost a snapshot halfway takes one that is sure of a place, which is an old one if all places are taken. Nothing can displace that one, and its own reads keep it when the others let go.
If the node is past all of those it replays, which is then less work than they would need. The server is unchanged.
A begun snapshot was also looked for only 65,536 blocks back, which at a block in 750 ms is 14 hours of the day for which it is kept. That is now 262,144, and the search ends at the first offer that will do.

**Test.** `TestALongFetchEndsThoughFourSubnetsHoldItsServersSnapshots` (slow) plays whole fetches. Without the fix the node has nothing after six minutes. With it, it has caught up in 81 s, and in 37 beside three readers.
`TestAReaderKeepsALastingSnapshotWhateverItsOtherReadersDo` holds the server to its part. `TestASnapshotThatWasBegunIsFoundUnderADayOfBlocks` (slow) has the depth.

**Cost.** The first attempt is lost, and the next may need up to a day of blocks more. A liar that serves part of a snapshot can then offer a day-old one too.

**Tried against it.** Readers that let go once the node has joined them, snapshots over 2,000 blocks back, a server that is slow to refuse, and a node that is past all four.
The slow refusal beat a first draft: the snapshot was left as dripped, and not as lost.
A second reader ran the test of whole fetches without the fix, and four of its five attacks passed, since the node came to replay instead. The server now sends no block before a whole snapshot, and the four that need one fail so.
That reader also found that [one subnet could deny a fetch of over half a day](review-net-one-subnet-leads-a-fetch-to-aging-snapshots.md), and that [liars could have a day of headers fetched again and again](review-net-deep-offers-cost-a-walk-each-time.md). Both are mended.
A third reader took the choice of a lasting snapshot out: those four failed, and the other two passed.
