# Before the handoff, the forecast of the disk assumed pruning

**Who found it.** A model that tested a node's home.

**How it showed.** A node that kept everything said that it needed 29 GB for a year, and not 1,100.

**Cause.** `Forecast` did not ask whether anything was final.

**Fix.** Until something is, it counts a year of history, and says why. A plan does not change that, since it may be called off.

**Test.** `TestBeforeTheHandoffANodeNeedsTheDiskOfAnArchive`.

**Cost.** Just before the handoff it asks for more than will be needed.
