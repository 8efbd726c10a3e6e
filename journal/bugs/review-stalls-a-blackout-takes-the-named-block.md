# A blackout took a block that the network file names

**How it showed.** Found by a reviewer of stalls. A review played stalls on the day of the handoff, with second faults drawn at random. In two of its first forty runs every engine lost power at once, and all came back
at height 2, though they had had over 20 blocks. Block 3 was the deposit block. No node could reach it again, or take another beacon genesis, so there was never a handoff.

**Cause.** Nothing synced the store while blocks were mined, and Pebble keeps the end of its log in memory until more comes. A deposit block that is 1,000 deep, as the runbook asks, has long been written.
But the runbook also says to pin the newest block once the miners have quit, and nothing is written after that one.

**Fix.** Until the handoff is settled, upkeep syncs the store whenever the head has changed.

**Test.** `TestAMinedHeadOutlivesAPowerCut`.

**Cost.** One sync for each mined block, and at most four a second while a node catches up.

**Tried against it.** The two runs, and several hundred more of that kind.
