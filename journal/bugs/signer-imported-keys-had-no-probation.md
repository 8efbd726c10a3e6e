# An export that was imported in three signers got its keys slashed

**Who found it.** A model that tested the operator's tools.

**How it showed.** All four keys were slashed within 14 s.

**Cause.** The import began a [probation](keys-three-copies-of-a-key.md), but only a node with its own keys read that.

**Fix.** The signer names those keys in its greeting, and any [that were copied in](keys-hand-made-copies.md). Its nodes hold them back as they would their own, and say when the wait is over. They all claim for the signer's run, so a standby times the same wait.

**Test.** `TestAKeyThatIsImportedInASignerSignsOnlyOnceATwinCouldHaveAnswered`.

**Cost.** Such a key votes 12 s later. If a stall begins in that time and the signer or its node restarts, the key sits it out. An intruder on a node can cut the wait short.
