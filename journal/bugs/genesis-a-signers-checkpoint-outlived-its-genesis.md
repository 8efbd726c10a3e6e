# A signer that had a checkpoint refused every vote on a genesis that was drawn again

**How it showed.** Found by a model that tested the consensus process, on real processes. The signer refused 63 votes in a minute, as not of its era, and the new chain finalized nothing.

**Cause.** It checked the chain of the proof that it had saved itself, but took the operator's checkpoint for any chain.

**Fix.** It reads the checkpoint as [a node does](genesis-a-checkpoint-outlived-its-genesis.md), by the same function.

**Test.** `TestACheckpointOfAReplacedGenesisHoldsUpNeitherANodeNorASigner`.
