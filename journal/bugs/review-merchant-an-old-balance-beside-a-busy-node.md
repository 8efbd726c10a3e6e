# Beside a busy or late node, a liar's old balance won

**How it showed.** Found by a fresh reviewer of the merchant's tools. The honest node said `busy` once, or took 1.7 s. A liar gave a true proof from block 5. The client returned 10 as proved, and the finalized balance was 30. The libraries promise that one honest node makes a balance recent, or an error.

**Cause.** Any proof started the 1.5 s that the other nodes have, and a node that failed was ignored.

**Fix.** In both libraries only a proof that is at most a minute old, by this machine's clock, does that. An older one counts only if every upgraded node has proved a balance or its finalized block.

**Test.** `TestALiarCannotPassOffAnOldBalanceBesideANodeThatIsBusyOrLate`, which failed before the fix, and its twin among the SDK's liars.

**Cost.** A minute into a stall, or with a clock that is a minute fast, one node that is down or lying makes `balance` and `statement` exit with 3.

**Tried against it.** An hour into a stall, with every node heard, the newest proof is still taken. A recent one is taken beside a busy node. A slow clock gives a liar that much more room.
