# A stopped node was told for ever to install a change of signers first

**How it showed.** Found by the tester of the operator's tools, on real processes. The change was installed, and the next file was refused with the same words.

**Cause.** Only the engine records new signers, when it takes the file. The refusal did not look at the file that was waiting.

**Fix.** If the waiting file's signers would allow the new one, `install` says to start the node in between. So does the runbook.

**Test.** `TestAStoppedNodeIsToldToStartBeforeAFileFromNewSigners`.

**Cost.** None.

**Tried against it.** The tester's case again, on real processes.
