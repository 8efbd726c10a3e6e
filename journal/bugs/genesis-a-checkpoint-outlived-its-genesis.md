# A node that had a checkpoint never joined a genesis that was drawn again

**How it showed.** Found by a model that tested the consensus process, and by one that tested the operator's tools, on real processes. A node joined with a checkpoint, as the runbook says.
It took the redrawn genesis, and then waited for ever for an era of the old chain. With 40% of the stake it stopped the new chain.

**Cause.** A checkpoint did not say which beacon chain it was of, and was applied to whichever ran.

**Fix.** `GET /v1/eras/{era}` names the chain. A checkpoint of another is [set aside](../one-rule-for-other-geneses.md) if the file replaces a genesis, and otherwise refused, as after a relaunch: a node waits and says why, and a signer does not start.

**Test.** `TestACheckpointOfAReplacedGenesisHoldsUpNeitherANodeNorASigner`, `TestACheckpointIsTrustedOnlyOnItsOwnBeaconChain`.

**Elsewhere.** `trust.json` vouched for an era of any chain, and `networks/deserted.json` timed the desertion of any genesis. Both now name theirs. `TestAWordOnOneBeaconChainsValidatorsVouchesForNoOthers`
