# A signer refused every vote, while its node passed `/readyz`

**Who found it.** A model that tested validators' money and wrong clocks.

**How it showed.** The signer's clock was 6 s slow, and it refused 200 requests in 25 s. The node and its standby passed `/readyz`, and `status` told the operator to check the node's own clock.

**Cause.** A refusal went only to the signer's log.

**Fix.** A signer that has refused votes for four slots, whatever the reason, and has signed no notarize or finalize meanwhile, gives all its nodes a fault with that reason. It fails `status` and `/readyz`, as any fault of the signer does.

**Test.** `TestEveryNodeOfASignerThatKeepsRefusingShowsWhyUntilItVotesAgain`.
