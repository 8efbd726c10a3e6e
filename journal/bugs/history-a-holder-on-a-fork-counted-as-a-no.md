# A peer that held a path, but was on another fork, counted as lacking it

**Who found it.** A model that tried suspected faults on real processes.

**How it showed.** A renewal was answered `history_unavailable` while its only holder was cut off from consensus, and itself answered 200.

**Cause.** The holder proved the path to its own block at the asker's height, which was not final. The asker took a path that did not verify for a no.

**Fix.** A holder lends a path only to a block that it has finalized. It waits up to a second for that, and otherwise says that it is busy.

**Test.** `TestAPeerOnAnotherForkHasNotSaidThatItLacksAPath`. The finder's script no longer gets through its set-up.

**Cost.** A renewal can wait for the holder to hear of finality. A holder of the first release still gives such a path.
