# Lists of grants and holds believed another chain's node

**Found by.** A model that tested the clients.

**How it showed.** `grant list` was empty with exit code 0, though a grant was open.

**Cause.** `listOpen` asked every node, and never whether it was usable.

**Fix.** It asks that first, in both libraries.

**Test.** `TestAnotherChainsNodeDoesNotMakeAListOfGrantsWhole`, and its twin in predecessors.test.ts.
