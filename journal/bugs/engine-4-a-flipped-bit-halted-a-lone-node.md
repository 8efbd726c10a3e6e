# One flipped bit in the newest block halted a network of one node

**Found by** a model that tested the engine.

**Seen.** After a restart with a damaged newest body, nothing was final in 100 s, and the node missed every turn: "the body of block 17 is missing or damaged".

**Cause.** Under version 4 a start undoes the last two blocks to find the states that their children need. A damaged body could come only from another engine.

**Fix.** It is taken from the node's own [spare copy](../spare-copies.md) first. Finality now resumes after 10 s, as it does with no damage.

**Test.** `TestADamagedNewestBlockIsMendedFromItsSpareCopyWithNoPeer`.
