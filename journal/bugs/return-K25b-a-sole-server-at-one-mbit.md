# A sole server could hold a snapshot to 1 Mbit/s

**How it showed.** The only server of a snapshot sent it at just over 1 Mbit/s, which is three and a half hours for 2 GB. The node kept to it beside a quick peer with a newer one.

**Cause.** The bar was low because a node could not tell whose line was slow.

**Fix.** It finds out. While a snapshot comes at under 4 Mbit/s, the node asks four of the peers that offer a newer one instead for a chunk each, every 30 s.
If those come twice as fast as the snapshot has, it leaves it. Each snapshot that is left halves both bars, so one of them ends.

**Test.** `TestASnapshotThatComesAtOneMbitIsLeftForThatOfAQuickPeer` (slow). The node has caught up after 60 s, where it took 160.

**Cost.** Up to four chunks in 35 s are thrown away. A quick stranger can have a node leave an honest snapshot that comes at under 4 Mbit/s, at most twice more than before.
A sole server can still keep to half of what the others can send, or to 4 Mbit/s.

**Tried against it.** `TestASnapshotOnANarrowLineIsNotLeftForThatOfAnotherPeer`, in which the node's own line of 2 Mbit/s is what is slow.
A second reader played an honest fetch of 89 MB beside five rivals, once each at 2, 1.5 and 1.25 Mbit/s. It kept its snapshot each time, and the probes made it 14, 19 and 24% longer.
With the probes, `scenarios/long/slow-snapshot.toml` still passes in virtual time.
