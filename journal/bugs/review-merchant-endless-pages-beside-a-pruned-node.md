# Beside a pruned node, a liar holds a search until its timeout

**How it showed.** The honest node listed what it had, and said that its history ends. A liar sent empty pages, each with `has_more`. The search ran until its deadline, and then gave no entries, in both libraries.
And if the pruned node's list was empty, it was not asked again, so a liar that answered later could give a new transfer without the one before it. One `busy` from the honest node left the whole search to the liar.

**Cause.** Only a whole list started the 5 s that the other nodes have. Each page has a timeout, but nothing bounded their number. An empty list that ended in a gap was thrown away.

**Fix.** Once a node has come to the end of its history, the others have 20 s. What they have proved by then is merged in, and the search says that history is missing. An empty list is brought level like any other.
A busy node is asked again, four times.

**Test.** `TestBesideAPrunedNodeALiarCannotHoldASearchUntilItsTimeout`, `TestALiarThatAnswersLateCannotLeaveAGapBesideAPrunedNode`,
`TestANodeThatIsBusyForAMomentDoesNotLeaveASearchToALiar`, and their twins in the SDK. All failed before the fix.

**Cost.** Beside a pruned node, an archive that needs over 20 s is cut short. Its pages look just like the liar's. `find` then exits with 3, and can go on from its last entry, or be given the archive alone.
A node that stays busy costs a search 4 s.

**Tried against it.** `TestAnArchiveThatIsCutShortBesideAPrunedNodeStillGivesWhatItFound`.
A reviewer of the fix found that a liar [still held a search whose honest nodes were away at first](review-merchant-a-search-asks-a-failed-node-no-more.md).
