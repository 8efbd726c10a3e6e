# Four subnets deny a server's snapshots to a long fetch

**How it showed.** Four readers each keep an old snapshot. A fifth begins on the newest, and loses it as soon as two newer ones are on offer. Beside three readers it keeps it.

**Cause.** A server keeps only four old snapshots, the oldest first, since each can come to a copy of the whole state.

**Fix.** None: it is open. Three ways were weighed, and none was built. To keep one for every subnet lets strangers fill the disk. To take turns breaks off
honest fetches, which look the same, so that five of them might never end. A node could fall back on one of the four, which are on offer. That needs a day of
headers and blocks more, and a snapshot that only liars may offer is how a fetch is dripped.

**Test.** `TestKnownIssueFourSubnetsDenyAServersSnapshotsToALongFetch`, which is expected to fail.

**Cost.** None.

**Tried against it.** Only the server's shelf was played, and not a whole fetch.
