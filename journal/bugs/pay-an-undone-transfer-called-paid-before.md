# A transfer that was undone was called paid before

**Found by** a model that tested the clients, as a lead.

**How it showed.** `pay --until included` exited 0, and the block was undone. The repeat warned "this was paid before, so nothing more is paid", and then rightly paid.

**Cause.** The warning came from the earlier exit code, before any node was asked.

**Fix.** It is given only once this run has found that the same transfer stands.

**Test.** `TestATransferThatWasOnlyIncludedIsNotCalledPaidBefore`.

**Cost.** None.
