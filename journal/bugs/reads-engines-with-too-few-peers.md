# The rule for engines with no peers stopped a sole validator, and misses a pair (partly open)

**Symptom.** A model that tested reads shut the engine's port of a node that ran every validator, beside two API nodes. The validator refused all transfers and failed `/readyz`, though it made every block.
The two others passed `/readyz`, and one took a payment that expired. Before the cut, payments at both kinds were final.

**Cause.** The rule counts peers, and what matters is a way to a proposer.

**Fix.** A node that runs every validator from its own home, and may sign, needs no peer. One that runs only some still refuses, since its turns may be too rare.

**Open.** The pair. An engine cannot tell what its peers reach, and transfers that wait through blocks with room may be its payers' fault.

**Test.** `TestANodeThatMakesEveryBlockNeedsNoEnginePeer` and `TestKnownIssueEnginesThatHaveOnlyEachOtherTakeTransfersThatExpire`.
