# A test waited for a block that version 3 forbids

**Who found it.** CI. Alone it then passed 48 runs. With the state below forced, the node made no block in four runs of four.

**How it showed.** `TestAQuorumReturnsAfterPartOfItBootedWithAFastClock` gave up waiting for its node to propose ahead of time.

**Cause.** The node was killed while its head was an opener with no notarization. Version 3 has no fillers, so no block can follow that in a stall.

**Fix.** The test requires the whole recovery from such a fault too, and then plays the fault again, until the node has proposed ahead of time.

**Second reading.** A model that had not written it found two gaps. A replay now needs a new warning of the clock. But the test still does not check why no block came, and so is less strict than the old one.
A limit of three faults, in place of ten, was tried: on busy cores five replays of ten also gave no block, and one forced run of six failed.

**Cost.** About 40 s, in a run that meets that state.
