# Before the beacon genesis, `status` passed with no signer

**Who found it.** A model that mended [the same fault after the genesis](signer-ready-without-its-signer.md).

**How it showed.** A node whose signer was off, or had a wrong id, passed `status` until its file had a beacon genesis.

**Cause.** A signer called nobody until then, so a node could not tell a sound one from none.

**Fix.** It calls at once, and says each second that it is waiting, and what is wrong with its keys. The node reports a missing link, and says which of the two lacks the genesis.

**Test.** `TestANodeMissesItsSignerBeforeThereIsABeaconGenesis`.

**Cost.** One more message on the link.
