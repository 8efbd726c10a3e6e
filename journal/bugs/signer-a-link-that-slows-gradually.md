# A signer stayed with a node whose link slowed gradually

- **Found by** a model that tested the fixes of signers.
- **How it showed.** The chain needed the signer's key, and the link to the served node gained 100 ms each second. The signer moved to its sound standby after 37 s, and one block became final in the last 20 of those.
- **Cause.** No reason to move held. Reports still came in every turn, however late. The chain slowed to the key's pace, so the node did not fall behind, and its late votes were still heard.
- **Fix.** Each report repeats the time of the status that it answers. The signer moves once a standby's round trip has been 500 ms shorter for 2 s, if that standby is level with the served node. The same case now moves after 8 s, and finality never stops.
- **Not chosen.** A limit on the served node's round trip alone would keep moving a signer whose own line is slow.
- **Tests.** `TestASignerMovesFromALinkThatSlowsGradually`, `TestASignerLeavesASlowLinkForAStandbyThatCanServe`.
- **Cost.** One field each way on the link. A quick standby whose votes are not heard is tried for three slots in every ten minutes. A node of the first release repeats no time, and so counts as quick.
