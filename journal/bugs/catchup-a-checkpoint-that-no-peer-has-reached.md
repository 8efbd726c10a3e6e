# The halt at an era's end remained if the wiped node was given that era's checkpoint

**How it showed.** Found by the tester of [the first fix](core-a-wipe-at-the-end-of-an-era.md), on real processes. The operator followed the runbook, and took the checkpoint from the engine of the one node that had seen the era close.

**Cause.** A node follows no peer that is older than its checkpoint. The peers had the boundary block, and lacked only the finalization that was in the file.

**Fix.** While it waits for the checkpoint's block, a node shows that finalization in its status. Peers check it as they do any other.

**Test.** `TestANodeThatAwaitsItsCheckpointsBlockShowsPeersWhatFinalizedIt` in the consensus layer's `catchup`.

**Cost.** The node cannot check that signature, so peers do not ban for a false one. Any peer can thus have one signature checked for each of its four statuses a second, and stay.

**Tried against it.** Two testers, on real processes. At first a damaged file, or another network's, got the node banned for ten minutes by every peer in that era (`TestANodeIsNotBannedForADamagedSignatureInTheCheckpointThatItAwaits`). A third ran those again, and saw no ban. If the one file that holds the finalization is damaged, finality waits until the setting is taken out.
