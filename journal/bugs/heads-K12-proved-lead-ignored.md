# A node served its head though a far heavier chain was proved

**How it showed.** After a second cut within the hour, a proved lead of 23 blocks did not stop a node. And a node that started on a losing fork served it after 70 s, while its peers' proofs were still coming.

**Cause.** One alarm, even a true one, made a node ask for 24 blocks for an hour. A chosen peer's claim counted for a minute at most.

**Fix.** A proved lead of 6 always stops head reads, and never transfers. A chosen peer's claim counts until its proof has failed. A claim of more work than a block that the node holds has, fails at once.

**Test.** `TestAProvedLeadStopsANodeHoweverLatelyAnotherDid`, `TestAFreshHeadIsKeptBackUntilTheClaimsOfMostChosenPeersHaveFailed`, and the two `TestAMinerThat…KeepsANodeFromTakingTransfersOnlyRarely`, in `catchup`.

**Cost.** A miner with a third of the hash rate can stop head reads about 9% of the time in the model, up from 0.7%. Liars who are most of a node's chosen peers can hold its start for as long as they drip headers.

**Tried against it.** The two models of that miner, with the same seeds and the same limit of 1%, now on refused transfers. A second reader found that [callers could hold a start for ever](review-heads-callers-hold-a-start.md). A false claim for a held block, which had no test, does fail. So does that of an honest peer on a heavier fork below the deposit block.
