# Repeats with `--again` paid twice before the handoff

**Found by** a model that tested the clients.

**How it showed.** One command was repeated until it exited 0, while the node that had mined its transfer was away. It paid twice.

**Cause.** [An earlier fix](pay-a-dead-transfer-before-the-handoff.md) let `--again` past a transfer that a node called expired. That node was only behind.

**Fix.** Only a run with no `--again` notes such an expiry. So no unchanged command signs anew on the word of a node: the user must add the flag.

**Test.** `TestRepeatsWithAgainPayOnceThoughANodeThatIsBehindCallsTheTransferExpired`.

**Cost.** A script that always gives `--again` stays stuck on a transfer that really expired, until someone does as its warning says.
