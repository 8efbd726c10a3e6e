# When a stall ended on another fork, the losing fork was served for two more slots

**How it showed.** A head of height 1 was leased for 3 s, though block 51 of another fork was notarized.

**Cause.** A better block gets two slots of grace unless it ends a silence, and with `here` votes there was none.

**Fix.** The end of a stall ends all grace. Fillers keep theirs, or the lease would lapse while each was executed and transfers would be refused.

**Test.** `TestWhenAStallEndsOnAnotherForkTheHeadGetsNoGrace` in `core`.

**Cost.** The head is served once the notarized block is executed, and not before.

**Tried against it.** The same after a silence.
