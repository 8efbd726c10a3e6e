# The core, its pacemaker and its start-up

**Problem.** Safety, pacing and start-up shared one struct of 5,600 lines. Any function could write any field, so every change of a wait had to be read as a change of safety.

| Option | For | Against |
|---|---|---|
| Three structs in one package | No exported names | The compiler forbids nothing |
| Pure functions, given a snapshot of the core | The narrowest | Windows read seats and seen headers lazily, so each step would copy them |
| **Three packages, of which two see the core through an interface that only reads** | Neither can sign, save or move the head | Glue in the core, and about ninety exported methods |

The pacemaker keeps its own record of each block, inside the core's, and never sees a block's judgement or the signing record.

We had hoped that start-up too could be wrong without harm. It cannot: a gate that opens too soon lets a wiped node sign twice. It can only forbid, though, and its `doc.go` says so.

The split added 674 lines, in interfaces, glue, imports and comments. It deleted one condition, `aloneSinceGenesis`. No block is due before a certificate has been kept,
and that either ends the silence or makes slot 0 no longer fresh.

## Nothing changed

The simulator's digest covers only heads and counts of actions. For this comparison a patch added each step's wake-up time, its signing record, every vote, proposal and fork choice, and the fields of the status that the moved code computes.
Digests were equal in all 252 runs: 100 storms under each of versions 3 and 4, among them quick links, upgrades and attackers that stay, and each of the 13 attacks of `simulate waits` under both versions on slow and quick links.
Every planted bug was still caught.

Conditions with three or more `&&` or `||` were given names.
