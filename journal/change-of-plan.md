# A change of plan has one home

## The problem

Each process watched the network file and judged it alone, from what it happened to know. The audit showed four results:

- Consensus refused the right file, having finalized payloads by a checkpoint, while the engine took it and `install` reported success (G7).
- A deposit block with the wrong height passed every check, and all first stakes were paid back (E2).
- A fork that was heavier below the deposit block left a head that nothing could extend (D4).
- A node that missed a postponement served its own terminal block in 1,037 answers of 1,037 (G1).

## Who decides

| Option | Why not |
|---|---|
| Both judge, and `install` runs a two-phase commit | Needs a record of prepared files in both stores, and a file that is copied by hand bypasses it |
| Consensus reads the file, and takes it once the engine has the same digest | With a refused file on disk, a restarted consensus process has nothing to run |
| **The engine judges, and hands its settings over the engine API** | Chosen. Consensus cannot start before its engine, which costs the engine's start-up time |

Only the engine has the chain, so only it can check the deposit block. The derivation of the first validators moved to
`internal/handoff` so that the engine can run it before it takes the file; consensus used to run it afterwards, and die.
Consensus still checks each terminal block against the rule for itself.

The file was [signed later](signed-network-file.md), within this design.

## Knowing that the plan is another

A node that ends mining too late meets a notarized payload that it must refuse, and halts. One that ends it too soon meets
nothing, since an empty beacon block is always valid. The evidence is the absence: blocks with no payload 8 slots after its terminal block.

- The first idea was a limit on the terminal block's age by the clock. With two thirds of proposers away, 8 missed slots in a row
  have a chance of 4%, so that would have stopped healthy nodes. Blocks that were made without a payload say more than slots that passed.
- The second was to look only at the beacon head. But the node's own validators put payloads on its terminal block, and each would
  have been served for a slot. So the finalized block counts too.
- The span runs from the terminal block's date, not its arrival, or each restart would grant it again. The price is that an
  override of an old block makes a node say `syncing` until the first payload is final.

A node with no beacon genesis has no keys to check anything against. At first it only warned, on its peers' word; a [later review](review-accidents.md) made it stop.
