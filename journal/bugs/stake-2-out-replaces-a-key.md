# --out replaced any file, a key included

**How it showed.** `network upgrade network.json --out network.key` destroyed the network's only signing key, and exited 0.

**Cause.** Drafts were renamed over whatever had the name.

**Fix.** Every command that writes a draft replaces only a network file of the same chain.

**Test.** `TestOutReplacesOnlyADraftOfTheSameChain`.

**Cost.** An empty or damaged draft must be deleted by hand.

**Tried against it.** Another chain's network file, which is in the test.
