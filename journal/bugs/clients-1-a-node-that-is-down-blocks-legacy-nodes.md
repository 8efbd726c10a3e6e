# On the old rules, one named node that was down blocked every payment

**How it showed.** Found by the tester of the clients, on real processes. No node had upgraded, and one of four was killed. `pay`, `balance` and the SDK failed, and blamed the sound nodes for being on the old rules.
The first fix opened another bug, found by the tester of the fixes to the clients, on real processes. After the handoff a feed began while its upgraded node was paused. It took `now` from its legacy node to be the beginning, and announced every old payment.

**Cause.** Legacy nodes were used only if every node had answered as one, so a node that was down counted as upgraded.
A legacy node that stands in says that nothing is final, after the handoff as before it.

**Fix.** It counts so only if there may be a shadow chain: the network file lists validators, or some node has told this client that mining has ended. Until then a frozen node is waited for 1.5 s.
A legacy node's word that nothing is final counts only if every node says so.

**Test.** `TestANodeThatIsDownBlocksNoPaymentOnTheOldRules` and its twin in the SDK, which failed before the fix. The control is `TestALegacyNodeDoesNotStandInForOneThatHasHandedOff`.
`TestALegacyNodeDoesNotSayWhereNowIsWhileAnotherIsAway` and its twin failed with the first fix.

**Cost.** A new client with no file, or one without validators, uses its legacy nodes even after the handoff while its upgraded ones are down. Their `included` and head may then be a shadow chain's, until their peers make them stop serving. They call nothing final.
With validators in the file the old rule stands: `TestKnownIssueANodeThatIsDownBlocksLegacyNodesOnceThereAreValidators`.
It also stands for `now` and the final height, with any file. They wait, and warn, while one node is down and the rest are legacy: `TestKnownIssueLegacyNodesFixNoNowWhileOneIsDown`. If all are legacy and answer, `now` is the beginning even after the handoff, as it always was: `TestKnownIssueLegacyNodesPutNowAtTheBeginningAfterTheHandoff`.

**Tried against it.** The tester's script again. A frozen node, and an upgraded one that dies after the handoff.
The script with a paused upgraded node, after the second fix: neither feed announced an old payment.
