# A vast `history_gb` wrapped round to a tiny one

**Who found it.** A model that tested a node's home.

**How it showed.** `history_gb = 18446744074` was accepted. In bytes it is 0.3 GB, so the node would prune nearly all its history.

**Cause.** Sizes had a least value, and no greatest.

**Fix.** No size may pass ten billion, which is safe in every unit.

**Test.** `TestASizeThatWouldWrapRoundIsRefused`.

**Cost.** A node with such a setting does not start until it is changed. For history, 0 is no limit.
