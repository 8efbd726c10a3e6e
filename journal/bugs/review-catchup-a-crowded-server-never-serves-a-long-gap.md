# Six readers at its only server kept a node from ever getting a full block

**How it showed.** Found by a fresh reviewer of catching up. Peers in six subnets kept asking a server for a full block, so that a turn took about a minute. A node that needed such blocks, under 11,900 others, had none after ten minutes. With a snapshot it never got the hour before that.

**Cause.** A fetch gives up after 30 s of `busy`, and what it had was thrown away. A replay then walked all its headers again, which took longer than the server keeps a turn. And a leg that took two answers lost the first while it waited for the second.

**Fix.** A replay to a finalized block goes on where it stopped. A leg is cut so that it fits one answer. Before a snapshot, where sizes are not known, the blocks that have come are stored.

**Test.** `TestANodeGetsItsTurnAtACrowdedServerThoughItsGapIsLong` and `TestANodeFillsInBeforeItsSnapshotFromACrowdedServer`, in the step `slow`. They now take 6 min 50 s and 2 min 20 s.

**Cost.** The node reaches an older finalized block before it turns to the newest.

**Tried against it.** With only the first of the three rules, the first test failed, and without the third, the second. A pursuit of mined blocks still walks again after a failure, which was not played.
Nor was a `serve_mbit_s` under the default, at which a refused full block takes longer to earn back than a turn is kept.
