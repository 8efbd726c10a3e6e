# A key that was unreadable for one run lost its scores

**How it showed.** Found by the tester of the operator's tools, by reading. If a node ran with some of its keys, the others' counts of blocks, votes and earnings began again from zero. No rule reads those.

**Cause.** The scorecard took up only the scores of the keys that had been opened, and then saved itself over the rest.

**Fix.** It saves the others too, and neither counts nor shows them until their keys are back.

**Test.** `TestAScoreOutlastsARunWithoutItsKey`.

**Cost.** The file keeps some 170 bytes for each key that has left. What a key did meanwhile on another node is not counted here.

**Tried against it.** Only the test.
