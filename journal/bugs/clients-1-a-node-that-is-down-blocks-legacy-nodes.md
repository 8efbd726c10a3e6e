# On the old rules, one named node that was down blocked every payment

**How it showed.** Found by the tester of the clients, on real processes. No node had upgraded, and one of four was killed. `pay`, `balance` and the SDK failed, and blamed the sound nodes for being on the old rules.

**Cause.** Legacy nodes were used only if every node had answered as one, so a node that was down counted as upgraded.

**Fix.** It counts so only if there may be a shadow chain: the network file lists validators, or some node has told this client that mining has ended. Until then a frozen node is waited for 1.5 s.

**Test.** `TestANodeThatIsDownBlocksNoPaymentOnTheOldRules` and its twin in the SDK, which failed before the fix. The control is `TestALegacyNodeDoesNotStandInForOneThatHasHandedOff`.

**Cost.** A new client with no file, or one without validators, uses its legacy nodes even after the handoff while its upgraded ones are down. Their `included` and head may then be a shadow chain's, until their peers make them stop serving. They call nothing final.
With validators in the file the old rule stands: `TestKnownIssueANodeThatIsDownBlocksLegacyNodesOnceThereAreValidators`.

**Tried against it.** The tester's script again. A frozen node, and an upgraded one that dies after the handoff.
