# An archive that had missed a pruned gap stayed syncing for good

**How it showed.** Found by the tester of the operator's tools, on real processes. An archive came back after its peers had pruned what it lacked. Another archive was in its boot list,
with all 24 places for callers taken. The first never caught up, even once the other had room, and its log went on asking for an archive in the boot list.

**Cause.** A replay asked only peers. A host that is turned away takes other peers, and then dials nobody. An archive takes no snapshot, so it had no other way.

**Fix.** A node that may take no snapshot also asks strangers, once a replay has failed for want of a holder: its boot nodes, four other hosts that it has heard of, and the last stranger that answered.
It draws the four anew after a failure, every 2 s at most. Any host answers a stranger, room or no room, and every answer is checked against a hash. Peers that claim the blocks still go first.

**Test.** `TestAnArchiveReplaysAPrunedGapFromAnArchiveThatHasNoRoomForIt`, with the other archive in the boot list and only heard of, beside a control in which it has room.

**Cost.** An archive that is stuck dials up to two hosts a second, and asks its boot nodes once in each attempt. It finds no archive that it has not heard of, so the runbook still says to name one.

**Tried against it.** The tester's script, on 44 processes: the archive served 3 s after its start, while the other had all its 32 peers. No hostile stranger was played.
