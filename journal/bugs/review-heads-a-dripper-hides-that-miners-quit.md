# One peer could hide that the miners had quit, so that an override was refused

**How it showed.** By reading, and then in a test. With the miners gone, one chosen peer claimed more work and never finished its proof. The node gave the cause `peers` in place of `mining`, under which `handoff override` asks for `--force`.

**Cause.** That cause waited for every chosen peer's claim to fail, so that stale nodes that return together do not take transfers.

**Fix.** A node that has served since it had peers does not wait for a minority's claim. It saw the blocks stop, and takes transfers in either case.

**Test.** `TestOnePeersClaimDoesNotHideThatTheMinersHaveQuitFromANodeThatSawThemGo`, on the rule alone.

**Cost.** After a cut that left it among its peers, such a node says `mining` until the heavier chain is proved, as it did during the cut.

**Tried against it.** A node that has just started still waits, on purpose: the peer may be honest, and days ahead on a slow line, and an override made there would undo those days. A peer that really mines a heavier chain also changes the cause. The runbook says which node to use, and `--force` works on any.
That wait had no end, and now has one that an honest peer does not reach. It lasts ten minutes, and ten block times more for each block's work that the proof has shown, so a dripper must mine to prolong it.
It is counted over all claims at one head, so a new name gains nothing. A timer alone would have cut off the slow line. `TestANodeThatHasJustStartedWaitsForOnePeersProofOnlyWhileThatShowsWork` shows it, on the rule alone.
