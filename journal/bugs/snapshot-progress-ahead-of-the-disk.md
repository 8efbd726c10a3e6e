# A snapshot's progress was shown before it was on disk

**How it showed.** The end-to-end test of a snapshot failed once: "it had 0.53 of the snapshot when it was killed, and went on from 0.31".

**Cause.** The record of progress was synced once a second at most, and only when a chunk came. A server shares its pace among up to eight answers, so they end together.
The first of such a burst was synced, and the other seven, each a 32nd of that state, waited in Pebble's buffer until the next burst, some ten seconds later. They were counted, and a kill lost them.

**Fix.** Each chunk's record is synced before it is counted.

**Test.** `TestNoCrashTakesBackProgressThatAnImportHasShown`, which failed before the fix.

**Cost.** One more sync for each chunk of about 1 MB, whose rows already take one.
