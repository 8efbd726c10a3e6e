# With a quorum online, an operator was told not to do the one thing that ends the stall

**How it showed.** One machine of three died, and its key was restored beside another's. That node fell silent. `status` said to adopt only if the stake that had its records was a third or less, and it was two thirds.

**Cause.** [One key with no record silenced the whole node](promises-sleepers-beside-a-lost-home.md), and stake that has records may never return. The advice allowed for neither.

**Fix.** It says to adopt if the key is still silent when all that can return have. So does the runbook. And [the node's other keys now vote](review-keys-an-import-silenced-its-node.md).

**Test.** `TestAKeyFromABackupSilencesNoRecordedOne`, on whole consensus processes, reads the advice, and finality returns with the others.

**Cost.** None.

**Tried against it.** Nothing more.
