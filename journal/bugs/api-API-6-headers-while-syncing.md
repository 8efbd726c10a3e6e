# `/v1/headers` refused a syncing node's callers

**How it showed.** docs/api.md says that the list then begins at the finalized block. The answer was 503.

**Cause.** The list always began at the head, which a syncing node may not name.

**Fix.** It begins at the finalized block. A node that serves nothing final still says `syncing`.

**Test.** `TestHeadersArePagedDownToGenesisAndLabelledLikeBlocks` in `httpapi`. It had required the refusal. It now requires the finalized block, and the refusal from a node that has not caught up.

**Cost.** None.

**Tried against it.** A `from` above the finalized block names no head either.
A second reader found the changed test as strict: it checks the promised answer, and still the refusal.
