# After a restart `/v1/tree` could lack a block of the head's chain

**How it showed.** The outside check saw a hole just above the tip of a start, in five runs of ten.

**Cause.** A start lists the blocks up to the tip, and later ones are listed when they are stored. One that was executed before the restart, and chosen after it, was in neither.

**Fix.** The answer fills in the head's chain above the first block listed.

**Test.** `TestABlockThatWasValidatedBeforeARestartAndChosenAfterItIsListed` in `chain`. Unlike the first case, it depends on no race.

**Cost.** A read of a header for each height listed.

**Tried against it.** `TestABlockThatWasValidatedAndThenComesInARunIsListedOnce` still holds.
A second reader read the fix and found no fault.
