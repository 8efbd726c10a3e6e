# Balances are the nodes' word (open)

**How it showed.** With one lying node and no other, a statement hid a payment in its opening balance. The guide said "never a wrong one".

**Cause.** Nodes serve no proof of a balance, or that a list is whole.

**Fix.** Partly. One honest node that holds the period now catches hidden rows, even with no old balances (merchant-M4). With none, it is open. Reading every block of the period would prove the rows, at gigabytes a day, and still not the balances. Those need proofs of past states, and nodes keep only the latest tree. The guide now says what is proved.

**Test.** `TestKnownIssueBalancesAreTheNodesWord`, which is expected to fail.

**Cost.** None.

**Tried against it.** No proof of state was attempted: it is a new route and format, in two verifiers.
