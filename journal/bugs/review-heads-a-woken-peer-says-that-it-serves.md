# A peer that woke from a pause said that it served, so a returning miner served its stale fork

**How it showed.** Found by the tester of the fixes to heads, on real processes. A miner's engine was killed and its peer's paused, for 7 block times. The miner started, the peer woke, and the others answered 4 s late.
In 3 of 7 rounds the miner served what it had mined on its old head, though that peer served no head at any time.

**Cause.** A returning node [does not wait](review-heads-returner-mines-its-own-head.md) if a witness says that it serves. A new peer was sent the last status that had been announced, which was from before the pause.

**Fix.** A node tells a new peer that it serves only if it does at that moment.

**Test.** `TestANewPeerIsNotToldThatANodeServesOnceItHasStopped`, in `catchup`, beside a node that still serves. The tester's script then showed nothing in 12 rounds.

**Cost.** None.

**Tried against it.** Nothing yet.
