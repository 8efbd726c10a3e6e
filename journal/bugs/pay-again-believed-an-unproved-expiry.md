# Repeats with `--again` paid twice before the handoff

**Found by** a model that tested the clients.

**How it showed.** One command was repeated until it exited 0, while one of its two nodes falsely answered `past_expiry`. It paid twice.

**Cause.** [An earlier fix](pay-a-dead-transfer-before-the-handoff.md) let `--again` past a transfer that a node called expired. Nothing proves that, and the other node had mined it.

**Fix.** Only a run with no `--again` notes such an expiry. So no unchanged command signs anew on the word of a node: the user must add the flag.

**Test.** `TestRepeatsWithAgainPayOnceThoughANodeThatIsBehindCallsTheTransferExpired`.

**Cost.** A script that always gives `--again` stays stuck on a transfer that really expired, until someone does as its warning says.
