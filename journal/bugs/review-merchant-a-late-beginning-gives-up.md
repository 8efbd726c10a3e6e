# A webhooks process that was restarted before any node had answered could fail to begin

**How it showed.** With only the moment of `now` on disk, it exited at the first `busy` from its nodes. It also exited if its first run had had another chain's network file.
And if the nodes had pruned the hour before that moment, it exited at each start without saying what to do.

**Cause.** [The search for that hour](review-merchant-a-restart-before-any-answer.md) was tried once, and the moment was taken for a cursor of one chain.

**Fix.** Such a run [now reads from the beginning](review-merchant-a-fast-clock-skips-payments.md), which needs no search and fits any chain. Pruned history is still refused, as `ErrHistoryMissing`, and the error names the ways on.

**Test.** `TestARestartPassesOverNoBlock` and `TestAFirstRunWithTheWrongNetworkFileLeavesNoCursorOfThatChain`.

**Cost.** None.

**Tried against it.** Only the tests, which have a fake feed.
