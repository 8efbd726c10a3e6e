# A long poll that ended early said `syncing`

**Found** by a model that read [the change that put off the search for a holder](../packets-and-wake-ups.md), before its release.

**Cause.** A poll of 8 s or more sought a holder only after 5 s. One that a stall or the node's stop ended sooner had none, and so could not say `pending`.

**Fix.** That change is undone.

**Test.** `TestALongPollSeeksAHolderAtOnce`.
