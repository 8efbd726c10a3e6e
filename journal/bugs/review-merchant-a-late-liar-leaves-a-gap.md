# A liar that answered late could leave a gap in a list

**How it showed.** An honest node answered a search at once. A liar waited 3 s, in which two payments became final, and listed only the second. Whoever went on from its cursor never saw the first.

**Cause.** Lists that ended at different blocks were merged, so only the liar spoke for the last blocks.

**Fix.** In both libraries a node whose list lacks the latest entry is asked again, for up to 5 s. Nothing later than that entry is taken.

**Test.** `TestALiarThatAnswersLateCannotLeaveAGapInAList` and its twin in the SDK, which failed before the fix. `TestASearchAsksAgainANodeWhoseListWasBehind` does it on a node.

**Cost.** A node that lags is asked for its list and receipts again. One that never shows the latest entry adds 5 s.

**Tried against it.** Both orders, and a node that shows more when it is asked again. An honest node that stays over 5 s behind does not help, and nor does one that has pruned the entry: that is the README's known issue.
Another reader found no new gap, by reading both libraries. A liar could [hold a search beside a pruned node](review-merchant-endless-pages-beside-a-pruned-node.md).
