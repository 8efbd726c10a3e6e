# A node that was catching up called an active validator unregistered

**How it showed.** After `node/consensus` was wiped, `validator status` said `unregistered` of a validator that had joined since the beacon genesis, and exited 0. The runbook says to delete such a key's file.

**Cause.** Once the phase was `staked`, the command did not ask whether the node was syncing.

**Fix.** Before it says `unregistered`, it waits up to 20 s for the node to serve, and asks again. If the node is still syncing, it fails.

**Test.** `TestOnlyANodeThatHasCaughtUpCallsAKeyUnregistered`.

**Cost.** On a node that is syncing, as in a stall, a look-up that includes an unknown key fails as a whole.

**Tried against it.** A node that catches up between the look-up and the question of its status, which is in the test.
