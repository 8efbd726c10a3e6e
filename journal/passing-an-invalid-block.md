# Passing an invalid block

**The problem.** A model that tried the product as an operator planted a bug which pays one amount wrongly, and ran it on four validators of five. The sound node halted, and stayed so with a new engine store, since no replay can pass that block.
It came back only with both stores deleted and a snapshot forced, which no page described.

| Option | Verdict |
|---|---|
| Take a snapshot whenever a final block is invalid | The halt is the only check on two thirds of the stake. It must stay a person's choice |
| Delete the stores, and force a snapshot | A snapshot from before the block halts the node again, and a slip costs a sound node its history |
| **The operator names the block. The engine still executes it, and only on refusing that very block says `syncing` and waits for a later snapshot** | Neither the consensus process nor fork choice changes. A wrong name, or a release that accepts the block, costs nothing |

The node must be restarted, because the consensus process keeps its verdicts in memory.

`TestAFaultyReleaseIsSurvivedWithAFifthTwoFifthsAndFourFifthsOfTheStake` plays [the procedure](../docs/troubleshooting.md#releases-disagree) on real processes under load, with that bug compiled in through an overlay.

## What a root that trails costs here

At 70e3f0b2, nodes that went back from the faulty release ended a stall in 8 s, since the disputed block was never final.
With [a root that trails](a-root-that-trails.md), releases that differ only in the balances agree on the block itself, finalize it, and split two blocks later. The faulty nodes have by then stored wrong balances, which the sound release cannot undo.
Its check at the start finds that, and asks for the store to be deleted. On five small nodes the longest wait was 9 to 13 s in three runs. With 60 GB, the stall would last as long as a snapshot or the restoring of a backup takes. That was not measured.

## A named block that never becomes final

At first any refusal of the named block made the node want a snapshot. In a stall that block may be only a proposal, and a node that later fell two valid blocks behind gave up its history, or as an archive waited for a restart.
Now only a refusal on the way to a final block does: when that block is itself named final, or when a replay meets it. The cost is one replay that fails before the snapshot begins.
`TestNamingAnInvalidBlockThatIsNeverFinalCostsANodeThatFallsBehindNoSnapshot` shows it.
