# A wiped node said `here` in a round long over, and a validator with no record then signed a slashable pair

**How it showed.** Found by the tester of [the fix for a wipe at an era's end](core-a-wipe-at-the-end-of-an-era.md), on real processes. It is older than that fix. A node that had lost its consensus store, one that had lost its whole home, and one that had slept through an era's end made a fresh here certificate for the sleeper's round. The second then voted in each later round that it replayed, once against its own notarize. The sleeper also served its old finalized block.

**Cause.** Rule 12 rests on those with a record never going back. But until its chain had reached its record's era, a node cast `here` wherever it stood. So could an imported key.

**Fix.** A node signs nothing before it has taken up its record, and an imported key casts no `here` below its export's position.

**Test.** `TestAKeyThatHasSignedInALaterEraSaysNoHereInThisOne` in `core`.

**Cost.** Such a node does not count as online until it has reached its record's era. It could cast no other vote before then.

**Tried against it.** The model checker and the simulator, with its planted bugs. A new tester's four runs of the script passed, and so did its forms with imported and adopted keys, which had failed too. It looked for a halt, with up to 54% of the stake wiped or imported, and found none.
