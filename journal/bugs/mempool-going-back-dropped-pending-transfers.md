# Going back to the first release dropped pending transfers in silence

**Who found it.** A model that tested the operator's tools.

**How it showed.** An upgraded node called 20 transfers `pending`, and was then started as the first release. That served with no warning, and none was paid.

**Cause.** The transfers had moved from `engine/pool/` to `mempool/`, but the engine's format was still `engine/10`.

**Fix.** The format is `engine/11`, by a migration that changes no row and is synced before the mempool opens. The first release refuses such a home.
Writing the old journal at a stop would have kept the way back, but not after a crash, and writing both at all times would double each sync.

**Test.** `TestTheFirstReleaseRefusesAHomeWhoseTransfersItWouldNotFind`.

**Cost.** Going back takes a backup from before the upgrade.
