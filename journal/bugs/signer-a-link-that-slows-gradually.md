# A signer stayed with a node whose link slowed gradually

- **Found by** a model that tested the fixes of signers.
- **How it showed.** The chain needed the signer's key, and the link to the served node gained 100 ms each second. The signer moved to its sound standby after 37 s, and one block became final in the last 20 of those.
- **Cause.** No reason to move held. Reports still came in every turn, however late. The chain slowed to the key's pace, so the node did not fall behind, and its late votes were still heard.
- **Fix.** Each report repeats the time of the status that it answers. The signer moves once a standby's round trip has been 500 ms shorter for 2 s, if that standby is level with the served node. The same case now moves after 8 s, and finality never stops.
- **Not chosen.** A limit on the served node's round trip alone would keep moving a signer whose own line is slow.
- **Tests.** `TestASignerMovesFromALinkThatSlowsGradually`, `TestASignerLeavesASlowLinkForAStandbyThatCanServe`.
- **Cost.** One field each way on the link. A quick standby whose votes are not heard is tried for three slots in every ten minutes.

## Two short delays turned the fix off for ten minutes

- **Found by** a model that tested this fix.
- **How it showed.** Each link in turn took 700 ms for 5 s. After that the signer stayed with a link that slowed.
- **Cause.** A node that had been tried for its quick link was barred for ten minutes, even if it had served well.
- **Fix.** The bar is lifted once a standby that is no quicker hears the keys' votes after the trial's three slots.
- **Not chosen.** To go by the served node's report would lift it for a node that nobody hears, since that hears its own votes.
- **Test.** `TestOnlyANodeThatServedWellIsSoonTriedAgainForASlowLink`.
- **Cost.** A node whose link is slow as its trial ends stays barred. Otherwise two links that are slow only when served would take turns for ever.
