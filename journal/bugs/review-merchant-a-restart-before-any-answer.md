# A webhooks process that was restarted before any node had answered lost payments

**How it showed.** It began with `--from now` while its nodes were down, and was restarted. It took the later `now`, and said nothing of what lay between.

**Cause.** Nothing was on disk until a node had named a block.

**Fix.** The moment is saved first. A run that finds only the moment begins after the last block that is an hour older, since the clock may be ahead.

**Test.** `TestARestartBeforeAnyNodeHasAnsweredDoesNotMoveNow`.

**Cost.** After such a restart the shop also hears of that hour. The libraries have no disk, so their users must still save `now` before they give out the address.

**Tried against it.** A chain on which nothing is final yet. On real nodes, a payment made between the two runs was queued for delivery.
A second reader found [three ways in which such a restart did not begin](review-merchant-a-late-beginning-gives-up.md).
Another [lost payments with a clock three hours ahead](review-merchant-a-fast-clock-skips-payments.md).
