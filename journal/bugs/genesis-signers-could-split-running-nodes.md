# The network file's signers could cause two final chains, even among running nodes

**How it showed.** The limits admitted it for stopped and new nodes. A model that tried to end that found, by reasoning, two ways to do it to nodes that run and hear each other.
On real processes, a founder with a third of the stake and nine newcomers took a plan while the other two founders stayed on the first genesis.

**Cause.** A node checked whom a redrawn genesis left out, but not whether those whom it kept had come. If they stayed behind, they were still a quorum there.

**Fix.** A node that leaves a quorum behind takes no plan until over a third of that stake has consented. [The decision](../consent-to-a-redrawing.md) shows why no fix reaches a node that never heard that quorum.

**Test.** `TestNoDayIsPlannedOnARedrawnGenesisWhileAQuorumStaysOnTheFirst`. What is left is `TestKnownIssueSignersCanGiveAStoppedNodeAnotherFinalChain`.
