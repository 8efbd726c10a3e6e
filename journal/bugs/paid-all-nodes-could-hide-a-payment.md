# If every node hid a request's payment, it was paid again

**Found by.** A model that compiled the known faults, by reading.

**How it showed.** Two nodes that listed nothing were enough for "unpaid", with no proof.

**Cause.** [A shortcut](../a-request-paid-twice.md#one-nodes-no) that saved the wallet a search.

**Fix.** Both libraries now always search, unless the nodes are trusted. That costs about 3 s, [and more](../marks.md#what-it-costs).

**Test.** The cases "every node hides it" and "all hide it, and give no blocks" of `TestOneNodesWordNeverMakesARequestUnpaid`.
