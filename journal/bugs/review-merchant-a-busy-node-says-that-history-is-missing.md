# A node that was asked for many renewals said that nobody had their history

**How it showed.** Found by the tester of the operator's tools, on real processes. A node that began from a snapshot was asked for 100 old blocks' proofs in a row, and answered 80 with `history_unavailable`, though its peers had them all.

**Cause.** Its limit on asking peers used that error.

**Fix.** It is `busy`. `receipt verify` asks each node once, so its caller must try again.

**Test.** `TestANodeThatIsAskedForManyRenewalsNeverSaysThatItsPeersLackThem`.

**Cost.** None. The limit is still one for all clients, so one of them can keep the others `busy`.

**Tried against it.** The tester of this fix still got that answer, for 39 of 160 blocks, where one peer of 13 held the path: only six were asked. All now are, six at a time, and the answer is `busy` unless each has said no
(`TestARenewalIsRefusedOnlyOnceEveryPeerHasSaidNo`). So one silent peer makes it `busy` for a path that nobody has.
A third tester got it while the only holder was `syncing`. Such a peer now says that it is busy (`TestAPeerThatIsSyncingHasNotSaidThatItLacksAPath`).
