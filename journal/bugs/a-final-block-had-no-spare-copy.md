# A final block could have no spare copy

**Seen.** In [run 33](../promises.md#run-33) of the promises, on a loaded machine, `bodies` put every engine's store back, and a node then never gave its chain. The record was lost.

**It was no passing refusal.** A read from height 0 is refused only by a node that has not caught up since it started, and the scenario asks twice, over 8 s apart, after waiting 98 s for the nodes.

**Cause.** The transfers of a large block are in the engines, and in [a few spare copies](../bodies-stay-in-the-engine.md). Among four nodes, five blocks in six have only the proposer's.
The proposer made its copy after the block had gone out, tried once, and did not sync it. So a block could become final with no copy in two ways:

- The proposer's engine took over 2 s to give the body. The scenario pauses every process while it copies the stores, and on a loaded machine that can take as long.
- The proposer died between sending the block and its next sync.

Nothing made the copy later. If every engine was then put back to before that block, it was lost, and the chain halted for good.
Both are shown in virtual time by the tests named `TestAPayloadOutlivesEveryEngineThough…`, which failed three times in three. Which of them struck in run 33 is unknown, and so is whether either did:
five more runs of `bodies` on the old code, on one or two cores, and 60 such faults in virtual time, lost nothing.

**Fix.** The proposer reads the body before it signs, and stores it under the sync that already precedes the block. If the engine does not give it, the proposer misses its turn.

That puts the copy before the block. With 3,900 transfers a block, on a busy machine, the read took a median of 13 ms, and the write with a sync of its own 7, in a wait of 1.6 s. One in ten took 49 and 28.
Blocks of up to 128 transfers are never blinded, and pay nothing.

| Other option | Why not |
|---|---|
| Try again, and sync afterwards | A proposer that dies just then still leaves no copy |
| Have more nodes keep one | It only lowers the odds, and costs what blinding saved |

**What is left** takes every engine's store, the proposer's consensus store, and those of the one node in 16 that also keeps a copy.
That was wrong: [a block that was proposed early](known-K4-an-early-block-had-no-spare-copy.md) still had no copy.
