# A liar held a search though the honest node had come back

**How it showed.** Found by a reviewer of the fix. The honest node was busy, or of no use, for the first 10 s. A liar sent empty pages, and the search ran until its deadline, in both libraries.

**Cause.** A node that had failed was not asked again.

**Fix.** It is asked each second, for as long as some other node is on its first try. Its list then starts the 5 s that the others have.

**Test.** `TestANodeThatComesBackEndsASearchThatALiarHolds` and its twin in the SDK, which failed before the fix.

**Cost.** One call a second to each node that has failed, while another searches or is frozen.

**Tried against it.** `TestANodeThatStaysAwayNeitherHoldsASearchNorCutsItShort`, with prompt, frozen and slow nodes beside it.
While no honest node comes back there is no list to show, and the liar looks like a slow archive: `TestKnownIssueALiarHoldsASearchWhileEveryHonestNodeStaysAway`.
