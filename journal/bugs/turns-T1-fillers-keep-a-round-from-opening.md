# Fillers kept a round from ever being opened

**How it showed.** A staker with the first seven ranks of a round left them unused, and gossiped a filler just before the first honest rank was due. It did so for as long as the test ran.
With large fillers four ranks were enough. Nothing was slashable.

**Cause.** The windows began again at every new head.

**Fix.** Once the head has the certificate for a position, that position's windows run on, whatever the parent (`Core.windowsFrom`).

**Test.** `TestFillersDoNotKeepARoundFromOpening`: 597 s without the fix, when the test stops, and 9 to 18 s with it.

**Cost.** None was seen in ordinary waits.

**Tried against it.** The review's attack on four whole processes was run again. A general backstop, by which all waits lapse after 16 slots, was tried and dropped: with it a chain of two blocks
undid 123 in a long stall. `TestAShortChainDoesNotUndoALongStall` guards against that.
A second reader looked, by reading only, for a way to make the head's reach fall and so begin the windows again, and found none that lasts.
