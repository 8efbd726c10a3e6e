# A node that had missed a plan served a shadow block

Found by `simulate network`, seed 833129283, in a run of CI. The code is older than that run's changes.

A node that has missed a postponement follows a certified handoff by taking the payload's total work as its threshold. Five rival terminal blocks had 57,439 to 57,605,
and validators certified the heaviest. A legacy miner's child of a lighter one, with 58,214, was then the first on its chain to reach 57,605. The node took it for a terminal block, and served it as its head.
It would not have voted for a payload on it, since votes are checked against the signed files.

Heads are now checked against them too. `TestANodeDoesNotServeAShadowBlockThatReachesTheWorkOfAnOverruling` fails without that.

The node still stores such a block. Running under the highest signed threshold that the payload reaches would end that, but not under a pinned block, so the check would be needed anyway.
