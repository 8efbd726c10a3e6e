# A node whose clock was 1.5 s slow never served a head

**Found** by a model that checked a record of clients' requests against the promises, on real processes with wrong clocks.

**Seen.** With quick links and no other fault, the node refused 40 of 40 head reads and failed `/readyz`, with advice to check its load. Honest clocks may differ by 2 s. At 600 transfers a second, 0.9 s was enough.

**Cause.** A block waited in the inbox until its turn by the node's own clock, even once it was notarized. The finalization of its child came first, so every head was already [superseded](a-lagging-node-served-a-stale-head.md) when it was stored.

**Fix.** A block whose notarization the node holds may enter the tree 2 s before its turn (`admissionTurn`). If the clock is over 2 s behind its peers' and the head is too old, the cause is now `clock`.

| Option | Verdict |
|---|---|
| Do not count a finalization whose block waits only for its turn | The node would serve a head that it knows to be 1.5 s behind, with no mark |
| Let in every block 2 s early | A proposer could win votes by dating its block ahead |
| Let in a block with any certificate | A finalization does not raise the position, so the node might still vote for the block |
| Let in a notarized block once its slot has begun by some honest clock | A slot has 8 turns, so the head could be dated nearly 4 s ahead |
| Let in a notarized block once its turn has | Chosen |

No voting rule changes. A notarization puts the node past that round, so it cannot vote for the block, and a child still waits for its own turn. Windows already begin no sooner than the parent's date.

**Tests.** `TestANotarizedBlockWaitsForItsTurnOnlyAsFarAsClocksMayDiffer`, `TestANodeWhoseClockIsTooSlowForAnyHeadNamesItsClock`, and on five whole nodes `TestNodesWhoseClocksAreAsSlowAsIsAllowedServeHeads`.
There a validator that is 1.9 s slow had no sure head in 97 of 100 statuses before, and has one in all now.

**What is left.** Such a node executes a block only once it is notarized, and as a proposer it is still late.
