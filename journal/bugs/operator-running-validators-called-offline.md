# With a third of the stake left, running validators were called offline

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** `validator status` said `online false` of all, `handoff status` said 0.0%, and `status` blamed a sound node's clock and ports.

**Cause.** A node sees only sums of votes from over a third of the stake, and took no sum for no votes.

**Fix.** With no sum, `online` is unknown (`null` in JSON), the commands say "a third or less", and the remedy names the other validators first.

**Test.** `TestWithAThirdOfTheStakeLeftNoValidatorIsCalledOffline`.

**Cost.** The command still cannot name the missing stake then. That would take gossip of light sums, which any staker could flood. `online_stake` and its metrics stay 0.
