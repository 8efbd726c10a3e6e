# An export of restored stores passed for the last finalized block

**How it showed.** A node had finalized block 395. Both its stores were put back to block 384, and `node export` wrote that as the last. A relaunch from it would undo final payments.

**Cause.** It compared the two stores with each other, and not with the watermark, which outlives them.

**Fix.** It compares all three. `--height` names an older block on purpose, and so now also works where only the consensus store is old.

**Test.** `TestAfterAThirdOfTheStakeIsGoneTheRestLaunchAgainFromAnExport`.

**Left as it was.** A whole home that is put back cannot tell. That is why the procedure takes the highest block of all operators.
