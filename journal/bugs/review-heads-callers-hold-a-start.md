# Strangers could keep a node that had chosen no peers from ever serving

**How it showed.** Three callers of five claimed more work. A node with a fresh head and no chosen peers served nothing, and took no transfers, for as long as they did.

**Cause.** [A claim came to count until its proof fails](heads-K12-proved-lead-ignored.md). That was meant for chosen peers, but callers are the witnesses of a node that has none. They can drip a proof, or come back under new names.

**Fix.** A caller's claim counts for a minute, as it did before.

**Test.** `TestCallersKeepAFreshHeadBackOnlyForAWhile`, on the rule alone.

**Cost.** Such a node can serve a fresh fork after 70 s, while an honest caller's proof is still coming.

**Tried against it.** Nothing more.
