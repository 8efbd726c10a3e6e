# An archive never mended an old block unless another archive was its peer

**Who found it.** A model that tested the engine and its API.

**How it showed.** A feed said `syncing` for 75 s, though a sound archive was in the boot list. That had no room for another peer.

**Cause.** The repair asked only peers, and logged its failure at debug level.

**Fix.** Once peers have failed it asks boot nodes and strangers, as the replay of a gap does, and warns once a minute.

**Test.** `TestADamagedBlockIsFetchedFromABootNodeThatHasNoRoomForAPeer`.

**Cost.** None.
