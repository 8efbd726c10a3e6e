# An export that was imported a second time passed for a whole record

**How it showed.** A key was moved, its new home was lost, and the old file was imported into a third. That took the file's record for all that the key had signed.
In a stall it could then notarize against a finalize of the lost home, which is slashable.

**Cause.** An import cannot tell whether it is the first. To mark the file would not help, since its copies stay unmarked. Nor would its age: the second home may be lost in the export's own round.

**Fix.** An imported key counts as having no record until it has signed, so it sits out a stalled round. That alone would jam every move of a key that the quorum needs.
But such a move stalls the chain in the export's round, in the next, or in the first of the next era. No home that imports the file finalizes in those three, so every one may notarize there.
That must not let it make a quorum with stake that has been off since the export, which can be a third. So it casts no `here` until it has heard over a third of the stake, as a key from a backup does.
And if its node's keys that have no record hold a third or more, it sits out even those three rounds, since one attacker would bring the sleepers to over a third.
An export that breaks off carries no record, and a key that moves on before it has signed takes just the record that it came with.

**Test.** `TestAnExportThatIsImportedAgainNeverNotarizesAgainstAFinalize` stalls in each of five rounds. `TestAnExportThatIsImportedAgainDoesNotPassForAWholeRecord` checks the files.
`TestExportsThatAreImportedAgainBesideStakeThatSleptSignNothingAgainstThemselves` and `TestAnImportedThirdOfTheStakeSitsOutEvenTheRoundOfItsExport` have the sleepers.

**Cost.** A key that is imported in a stall that began two rounds or more after its record needs `validator adopt`, if finality cannot return without it.
A node with an imported key casts no finalize in those three rounds.
A first move that stalls the chain needs `validator adopt` too, if one node takes a third of the stake or more, or no more than a third stays in place and online.

**Tried against it.** `TestAKeyThatTheQuorumNeedsMovesWithoutAnOperatorsWordUnlessItHasAThird` moves a quarter, half or all of the stake twenty times, on whole processes.
The argument needs the key to have signed only through this export since it was made. A copy from a backup of `keys/` that ran in between is not bound by it.
A second reader gave imports to the model checker, with three weakenings, and to the simulator's stories. The rule holds in both for a key with a quarter of the stake.
That reader found [a new halt](review-keys-an-import-silenced-its-node.md), and the sleepers, with whom a third of the stake finalized a rival chain.
Smaller exports that are imported again can still do so with sleepers and an attacker, but only if they and the attacker hold over a third, which [is assumed not to be](../../docs/consensus.md).
