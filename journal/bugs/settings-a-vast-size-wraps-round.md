# A vast `history_gb` wrapped round to a tiny one

**Who found it.** A model that tested a node's home.

**How it showed.** `history_gb = 18446744074` was accepted. In bytes it is 0.3 GB, so the node would prune nearly all its history.

**Cause.** Sizes had a least value, and no greatest.

**Fix.** `history_gb` may not pass ten billion, nor any other size a trillion.
At first every number had the lower limit. A model that tested the fix found that this stopped nodes whose operators had written 99999999999 for no limit.

**Test.** `TestASizeThatWouldWrapRoundIsRefused`, `TestAVastNumberThatCannotWrapRoundIsTaken`.

**Cost.** A node with such a setting does not start until it is changed. For history, 0 is no limit.
