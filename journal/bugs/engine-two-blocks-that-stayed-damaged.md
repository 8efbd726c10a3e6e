# A block stayed damaged on a slow line, or after a passing read error

**Who found it.** A model that tested the engine, by reading.

**How it showed.** In tests, a block that took 20 s to come was never mended. One that had failed a single read was not served until a peer supplied it.

**Cause.** Each fetch had 15 s, and began anew. A block on the damaged list was never read again.

**Fix.** The time doubles while fetches run out of it, up to eight minutes. The disk is tried again before each fetch.

**Test.** `TestADamagedBlockThatTakesLongToComeIsMended` and `TestABlockThatFailedOneReadNeedsNoPeer`.

**Cost.** Peers that are slow with one damaged block can delay the next for longer.
