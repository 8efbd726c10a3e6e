# A feed's stream hung in silence on a node whose clock was set back

**How it showed.** On real processes, with the clock put back an hour, a stream gave heartbeats for 75 s and no payment, while the node said `syncing` to all else.

**Cause.** The stream ended only if the last finalized block was over 15 s old by the time of day. After the step that block seemed to lie in the future.

**Fix.** It also ends if the node is syncing and the stream has seen no new finalized block for 15 s on the monotonic clock.

**Test.** `TestAStreamEndsOnANodeThatHasLostTheHeadWhateverItsClockSays` in `httpapi` (slow), with no step as its control.

**Cost.** None.

**Tried against it.** The first case, on real processes, now ends with `problem`. A step of 40 s is tested too.
A second reader read the fix and found no fault, and saw its test fail without it.
