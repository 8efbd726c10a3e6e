# With the rarer seed, the last validator was never relieved

**How it showed.** In the registry, with the real withdrawal delay: all validators asked to exit, and a newcomer then deposited. It was still queued 200,000 slots later. With a short delay it joined.

**Cause.** [The rarer seed](turns-K3-a-run-of-hostile-rounds.md) opened this. The last validators stay until others come, so their exits stay due, and each era ended after 32 slots.
The count of rounds begins again in each era, so no seed was ever taken, and no later change was old enough.

**Fix.** An era without a seed of its own ends only if its members differ from the last era's. What the churn limit held back still goes on at once.

**Test.** `TestANewcomerRelievesTheLastValidatorAtEitherPace`.

**Cost.** None that was seen.

**Tried against it.** By reading: a line of changes can also make short eras, but each takes at least one of them, and none can be added without a new seed.
A second reader looked, by reading alone, for an era that never ends, and found none: one that waits for its seed ends within 4,096 rounds.
