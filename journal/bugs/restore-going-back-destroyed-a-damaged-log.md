# The restore that goes back destroyed transfers that a start would have salvaged

- **Found by** a model that tested the operator's tools.
- **How it showed.** A bit flipped 100 KB before the end of a busy mempool's log, and the operator then restored a backup of the first release. It exited with 0, and 350 of 5,762 pending transfers were gone for good.
- **Cause.** The copy for that release opened the log for writing without [the check that a start makes](mempool-damage-passed-for-the-end-of-a-busy-log.md). Pebble took the damage for the log's end, and deleted the rest.
- **Fix.** The copy makes that check first, and refuses a damaged log until a start has salvaged it.
- **Test.** `TestACopyForTheFirstReleaseDestroysNothingThatAStartWouldSalvage`. With the finder's script, each of five flips was refused, and after a start and a second restore all 5,762 were there.
- **Cost.** That start makes an engine's store, which must be deleted again. A backup whose second mempool has such damage is refused too, as it was for damage that Pebble notices.
