# Invalid chains kept each side of a healed cut from the other's chain

**How it showed.** On one core: the other side's chain was the heavier, and held a slot's second filler. An attacker supplied invalid chains that were heavier still. The valid one was not executed in an epoch.
With both sides so placed, the vote stays split for as long as the attacker has more slots than either.

**Cause.** Suspects were executed best first, and there was always a better one.

**Fix.** When the best chain is suspect, the one that beats the head and has waited longest for the engine goes first. No proposer can make a block older.

**Test.** `TestInvalidChainsDoNotKeepTheOtherSidesSuspectChainFromTheEngine`.

**Cost.** The engine may execute a chain that beats the head and then loses.

**Tried against it.** A version for the whole simulator made so many blocks that it was stopped before its first verdict, so the halt itself was not played.
A second reader saw the test fail without the fix. By reading, a flood of over 64 forks can still have the waiting chain dropped, so that it loses its place. That was not played.
