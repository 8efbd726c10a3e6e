# The halt at an era's end remained if the wiped node was given that era's checkpoint

**How it showed.** Found by the tester of [the first fix](core-a-wipe-at-the-end-of-an-era.md), on real processes. The operator followed the runbook, and took the checkpoint from the engine of the one node that had seen the era close.

**Cause.** A node follows no peer that is older than its checkpoint. The peers had the boundary block, and lacked only the finalization that was in the file.

**Fix.** While it waits for the checkpoint's block, a node shows that finalization in its status. Peers check it as they do any other.

**Test.** `TestANodeThatAwaitsItsCheckpointsBlockShowsPeersWhatFinalizedIt` in the consensus layer's `catchup`.

**Cost.** The node can check that signature only if its own chain is in that era. Otherwise, if the file is damaged there, or is of another chain, a peer that is still in the era that it closes bans the node for ten minutes.

**Tried against it.** Its tester gave a node another network's checkpoint, on real processes, and every peer banned it. It now shows none that it can tell is false, and its hint names the ban.
