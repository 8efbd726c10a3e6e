# Probation ran out while nobody could answer

- **Found by** a model that tested the fixes of keys.
- **How it showed.** One export was imported in three homes, which started 20 s before their boot node. Each ended its [probation](keys-three-copies-of-a-key.md) with no peer. In 1 of 14 runs two then signed different blocks for one turn, and the key was slashed.
- **Cause.** The 12 s ran on a node that had never had a peer, so that a network's only validator would not wait for ever.
- **Fix.** They run only while sums of votes of over a third of the stake arrive, and begin anew whenever a node with no peer finds one. The only validator hears its own `here` votes.
- **Not chosen.** To ask for one peer is too little, since that may be a sentry that is cut off too. To ask for a quorum would keep a moved key from proposing through a long stall.
- **Tests.** `TestProbationDoesNotRunOutBeforeTheNetworkIsHeard`, and `TestTheProbationOfANetworksOnlyValidatorEnds` for what must not change.
- **Cost.** After a blackout, a key on probation signs 12 s after a third of the stake is back. Adopted keys that hold over a third are heard by their own node, so their probation can still run out alone.
