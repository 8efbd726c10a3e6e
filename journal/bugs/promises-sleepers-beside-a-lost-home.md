# Beside a lost home, stake that had slept served its old finalized block (partly open)

**How it showed.** In the outside check's `stalls` (P15). After a blackout, nodes that had been off for a while came back first, with a validator that had lost its whole home. On whole nodes in virtual time a sleeper served finalized height 16, where 41 had been final.

**Cause.** The validator caught up with the sleepers, and said `here` at their position. That made over a third, which shows where the network is only if each signer remembers where it has been.

**Fix.** A key with no signing record casts no `here` until its node has heard over a third of the stake without it. Its vote then cannot be what makes the third, and can still complete the certificate from which it learns that it must ask its operator.
If no third is heard for 8 slots, `status` says so, and says to bring the others back before adopting.

**Test.** `TestFinalizedAnswersDoNotGoBackBesideStakeThatSlept` (whole nodes, slow) now watches the sleeper too. `TestKeysWithNoRecordSayHereOnlyWhereAThirdOfTheOthersHave` in `core`.
`TestKeysFromABackupWaitInAStallUntilTheyAreAdopted` shows that the operator is still asked, also when all the stake has lost its records.

**Cost.** In a stall where the stake that has records is a third or less, no node is in touch until more returns or keys are adopted.

**Tried against it.** To have such keys cast no `here` at all was undone, since their node then never asked its operator. A `here` that says "I remember nothing" was weighed: it would not add up with the others to a certificate.
An attacker's `here` votes still do this, and so do those of a key that is adopted too soon, or of an old copy of a whole home. The README has these, with tests.
At first the genesis block was exempt, for the sake of a launch, and [that was a hole](review-heads-no-record-at-the-genesis-block.md).
A second reader gave the simulator keys with no record and imports, and stopped from one to all of a quorum at any moment. In 700 runs in which all of those moved, the chain went on unattended. [That now needs over a third to stay](review-keys-an-export-imported-again.md) (`TestAQuorumWhoseKeysMoveGoesOnByItselfBesideOverAThirdThatStayed`).
In 700 with lost records too, it went on or a node asked for its operator (`TestAQuorumWithLostRecordsFinalizesOrAsksForItsOperators`). CI plays 150 of each. But [the advice could be never to adopt](review-heads-told-never-to-adopt.md).
