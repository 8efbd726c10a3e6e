# On the old rules, one named node that was down blocked every payment

**How it showed.** Found by the tester of the clients, on real processes. No node had upgraded, and one of four was killed. `pay`, `balance` and the SDK failed, and blamed the sound nodes for being on the old rules.
The first fix opened another bug, found by the tester of the fixes to the clients, on real processes. After the handoff a feed began while its upgraded node was paused. It took `now` from its legacy node to be the beginning, and announced every old payment.

**Cause.** Legacy nodes were used only if every node had answered as one, so a node that was down counted as upgraded.
A legacy node that stands in says that nothing is final, after the handoff as before it.

**Fix.** It counts so only if there may be a shadow chain: the network file lists validators, or some node has told this client that mining has ended. Until then a frozen node is waited for 1.5 s.
A legacy node's word that nothing is final counts only if every node says so.
That still put `now` at the beginning after the handoff, if all were legacy. So it counts not at all if there may be a shadow chain, or the node says `syncing`, as it does once its peers have left it.

**Test.** `TestANodeThatIsDownBlocksNoPaymentOnTheOldRules` and its twin in the SDK, which failed before the fix. The control is `TestALegacyNodeDoesNotStandInForOneThatHasHandedOff`.
`TestALegacyNodeDoesNotSayWhereNowIsWhileAnotherIsAway` and its twin failed with the first fix. `TestLegacyNodesDoNotSayWhereNowIsIfTheyMayHaveMissedTheHandoff` and its twin failed with the second.

**Cost.** A new client with no file, or one without validators, uses its legacy nodes even after the handoff while its upgraded ones are down. Their `included` and head may then be a shadow chain's, until their peers make them stop serving. They call nothing final.
With validators in the file the old rule stands: `TestKnownIssueANodeThatIsDownBlocksLegacyNodesOnceThereAreValidators`.
It also stands for `now` and the final height, with any file. They wait, and warn, while one node is down and the rest are legacy: `TestKnownIssueLegacyNodesFixNoNowWhileOneIsDown`.
With validators in the file, they also wait until some node is upgraded, even before the handoff. No payment is passed over for that, since `now` is dated from when it was asked for.
With no such sign `now` is still the beginning: `TestKnownIssueWithAnOldFileLegacyNodesPutNowAtTheBeginningAfterTheHandoff`. The file and every answer are then what they were before the handoff, so no rule can tell the two apart.
The mined head will not do as `now`, since a shadow chain's may be above the real one, and payments would be skipped.

**Tried against it.** The tester's script again. A frozen node, and an upgraded one that dies after the handoff.
The script with a paused upgraded node, after the second fix: neither feed announced an old payment.
