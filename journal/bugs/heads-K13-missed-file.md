# A node that missed a file served a chain that the network had left

**How it showed.** Two miners without the day's file, with consensus down, served their shadow chain for 89 s. With the stake split between two files in a stall, nodes served the losing plan's blocks for 97 s.

**Cause.** Far from its own threshold a node asked for no lease, and in a stall `here` votes gave one.

**Fix.** From 8 slots after the beacon genesis every head needs a lease. [The rule for stalls](heads-K10-both-sides-of-a-cut.md) ends the second case.

**Test.** `TestNodesThatMissedTheFileDoNotServeTheirShadowChain` and `TestStakeThatIsSplitBetweenPlansServesNoHead` (whole nodes, slow).

**Cost.** From then on a node whose consensus process is down says `syncing`. If two thirds of the stake vanish, all do.

**Tried against it.** A missed file, a cut, an attacker's `here` votes and shadow miners together still mislead a node: `TestKnownIssueANodeThatMissedTheFileAndHearsAnAttackerServesAShadowChain`. The README says why. A second reader had the validators leave, and [the mined chain took no transfers](review-heads-validators-leave.md). A signed file now ends that.
The first test once wrote its nodes a `network.json` that did not parse, so they missed the file only by refusing a damaged one. It now gives them the older file, and checks that they stayed on it.
