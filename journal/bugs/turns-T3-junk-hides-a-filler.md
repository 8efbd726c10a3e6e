# Junk hid the filler that settles a round

**How it showed.** Just under a third gave one node the first rank's block, and filled its inbox with 24 blocks on a made-up parent. Finality waited 130 to 164 s.

**Cause.** A full inbox drops its newest block. That was the honest filler, before its parent had been asked for.

**Fix.** The gossiped fillers of the last three slots always stay. Gossip carries two for a slot, so they are few.

**Test.** `TestJunkDoesNotHideTheFillerThatSettlesARound`: 180 to 238 s before this fix and [the shorter rounds](turns-K3-a-run-of-hostile-rounds.md), and 57 to 76 s after both.

**Cost.** None.

**Tried against it.** With fillers for both sides added, the attack [still passed 96 s](backstop-B3-private-fillers-and-junk.md), since junk also hid openers. That junk can fill the driver's queue of fetches was read, and not played.
