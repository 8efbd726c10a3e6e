# The guide said that a restored backup can be exported

**Who found it.** A model that tested the operator's tools.

**How it showed.** After a restore, `node export --height` was refused.

**Cause.** A backup holds no consensus store, and so does not say whose the stakes were at its last block.

**Fix.** The refusal is right, and the guide now says so.

**Test.** None, since no code changed.

**Cost.** With no peer to catch up from, a backup cannot be exported.
