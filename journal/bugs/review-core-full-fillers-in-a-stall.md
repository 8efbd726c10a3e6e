# In a stall, a staker could fill every disk with full fillers

**How it showed.** Found by a fresh reviewer of consensus. Four minutes into a stall, a sixth of the stake gave a core 16 forks, each with a full filler in every past slot of its own. The core saved all 304, which is 1.6 GB, and executed none.
It keeps 64 forks, so by arithmetic that is some 100 GB for a stall of an hour, and 6 GB with 1% of the stake. The payloads need not be valid.

**Cause.** Only honest proposers kept their fillers small in a stall. It was no rule. So valid full fillers could also lengthen the wait after a cut, when one side must execute the other's chain.

**Fix.** From 8 slots after its chain's opener, a filler with over 512 transfers is invalid.

**Test.** `TestOnlyTheFirstFillersOfARoundMayBeLarge`.

**Cost.** A new rule of validity. Honest fillers were that small by then already. The stall that `bench catchup` makes up now has such fillers too.

**Tried against it.** The simulator and its sieges, whose late fillers now keep the rule. A late opener gives its fork 8 more slots of full blocks, and no more.
The same forks still take a 32nd as much. It was not played on whole nodes.
