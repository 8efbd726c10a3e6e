# Keys from a backup voted against their lost finalize

**How it showed.** As [after a wipe](clocks-K14-a-wipe-in-a-stall.md), but the whole home was lost, and the keys came from a backup.

**Cause.** Nothing can show whether such a key finalized in the stalled round, and the node assumed that it had not.

**Fix.** Each key whose past the record covers has a file in `signing/`. It is not in `keys/`, since a backup would bring it back. If a key of the set has none, the node sits out the stalled round and says so. Its first vote past that round begins the record. `validator adopt` accepts the risk. An export gives no record to a key that had none.

**Test.** `TestKeysWithNoRecordDoNotNotarizeAgainstTheirFinalize`, `TestKeysFromABackupWaitInAStallUntilTheyAreAdopted` and `TestAMoveGivesNoRecordToAKeyThatHadNone`.

**Cost.** Availability. If such a node is needed for the quorum, finality waits for its operator. All of a node's keys vote alike, so one such key keeps the others out too.

**Tried against it.** `TestKeysThatWereCopiedInByHandHaveARecordOnceTheyHaveVoted` and `TestOnlyAKeyOfTheSetThatHasNoRecordKeepsANodeOutOfAStalledRound`. A key that is taken out by hand leaves its file, so it is not noticed if it is later copied back. The simulator plays as if every such key were adopted. A second reader had the outside check's `amnesia` lose the record with each empty disk, in stalls too, and under wrong clocks. In one run every promise that it checks held.
A second reader found two more roads: [an export that is imported again](review-keys-an-export-imported-again.md), and [a record that is lost alone](review-keys-a-lost-record.md).
