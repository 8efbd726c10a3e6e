# A webhooks process that was restarted before any node had answered lost payments

**How it showed.** It began with `--from now` while its nodes were down, and was restarted. It took the later `now`, and said nothing of what lay between.

**Cause.** Nothing was on disk until a node had named a block.

**Fix.** The word `now` is saved first. A run that finds only that reads from the beginning. At first it began an hour before the saved moment, which trusted the clock.

**Test.** `TestARestartBeforeAnyNodeHasAnsweredDoesNotMoveNow`.

**Cost.** After such a restart the shop also hears of older payments, or is told that history is missing. The libraries have no disk, so their users must still save `now` before they give out the address.

**Tried against it.** A chain on which nothing is final yet. On real nodes, a payment made between the two runs was queued for delivery.
A second reader found [three ways in which such a restart did not begin](review-merchant-a-late-beginning-gives-up.md).
Another [lost payments with a clock three hours ahead](review-merchant-a-fast-clock-skips-payments.md).
