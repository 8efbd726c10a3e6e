# A node that was asked for many renewals said that nobody had their history

**How it showed.** Found by the tester of the operator's tools, on real processes. A node that began from a snapshot was asked for 100 old blocks' proofs in a row, and answered 80 with `history_unavailable`, though its peers had them all.

**Cause.** Its limit on asking peers used that error.

**Fix.** It is `busy`, which a client tries again.

**Test.** `TestANodeThatIsAskedForManyRenewalsNeverSaysThatItsPeersLackThem`.

**Cost.** None. The limit is still one for all clients, so one of them can keep the others `busy`.

**Tried against it.** Nothing yet.
