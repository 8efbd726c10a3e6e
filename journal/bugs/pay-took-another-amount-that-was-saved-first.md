# `pay` exited 0 on a transfer of another amount

**Found by** a model that tested the clients.

**How it showed.** Two runs at once paid 500 and 9000 under one reference, one with `--save`. Both exited 0, and 500 was paid.

**Cause.** The run that lost the race to save took the transfer of the winner unchecked.

**Fix.** If it is another payment, the run looks again, and is refused as it would have been a moment later.

**Test.** `TestARunDoesNotTakeAnotherAmountThatWasSavedWhileItSigned`.

**Cost.** None.
