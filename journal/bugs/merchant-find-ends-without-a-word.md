# The list of `find` ended without a word, and was one node's word

**How it showed.** Newest first, a pruned node's list stopped where its history did, and looked whole. An archive among the nodes was not asked. One liar could leave any transfer out, or give false cursors.

**Cause.** The end of history was an error only for an empty list, and the first list to come was taken.

**Fix.** In both libraries all the nodes are asked, and their proved entries merged. Cursors are read from the receipts. If every list is cut short, the entries come with an error, and `find` exits with 3.

With no honest node in time, a list can still lack a transfer. No header commits to an account's list, so only reading every block shows that it is whole. That is a statement.

**Test.** `TestAListSaysWhereHistoryEnds`, `TestOneHonestNodeKeepsAListWholeAndInOrder`, and their twins in the SDK. `TestKnownIssueWithNoHonestNodeAListCanLackATransfer` shows the rest.

**Cost.** Every node is asked for the list and its receipts, and a silent one costs 5 s. A short list from nodes that have pruned is now an error that carries the list.

**Tried against it.** Liars that list nothing, part of the list, the wrong order, false cursors, and entries from before the cursor.
A second reader left [a gap by answering late](review-merchant-a-late-liar-leaves-a-gap.md). By their reading a liar can also call its list whole where the honest nodes have pruned, which is part of the known issue.
