# Under systemd the engine did not start on a linked store, or without its peer key

- **Found by** a model that tested homes under systemd, in a virtual machine.
- **How it showed.** With `node/engine` a link to `/mnt`, each start said `disk failed`. With a damaged `engine-peer.hex` deleted, as its error advises, the unit failed with 226.
- **Cause.** Only the home was writable. And the unit binds the peer key, which the engine may not make, since it cannot write `keys/`.
- **Fix.** The units name each store as writable, and systemd follows the link. `larchmont-peer-keys.service` makes a missing key before each start of the engine. Both cases now start under systemd 252, as does a home with all four folders linked.
- **Test.** `TestTheUnitsAllowForTheRunbooksRemedies` reads the settings. CI boots no systemd.
- **Cost.** Each store is a mount point to its process, which [a replaced beacon genesis](consensus-a-replaced-store-on-its-own-disk.md) had to allow for. A link into a folder that the units hide still fails.

## The fix kept a damaged mempool from being salvaged

- **Found by** a model that tested this fix.
- **How it showed.** With a damaged log, every start ended with `device or resource busy`. If `mempool` was a link, the new log landed on the home's disk.
- **Cause.** The log was set aside by renaming its folder.
- **Fix.** Its files move to `mempool/damaged`. An empty file marks the move, so a start that follows a kill finishes it, and never opens half a store. A `mempool.damaged` that was left earlier is still searched. Nothing else renames or removes a store's own folder.
- **Tests.** `TestALogOnAMountPointIsSalvagedThoughAStartStopsHalfWay`, `TestALogThatAnEarlierReleaseSetAsideIsSalvaged`, `TestACorruptLogIsSalvagedWholeThroughAPowerCutAtAnyWrite`.
- **Cost.** One sync for each file of a damaged log.
