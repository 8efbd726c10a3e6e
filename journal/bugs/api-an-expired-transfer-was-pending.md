# A transfer that had expired and been dropped was called pending

**Who found it.** A model that judged a record of requests against the promises.

**How it showed.** Before the handoff, 20 of 20 transfers were `pending` 15 s after their expiry, on a node whose mempool was empty.

**Cause.** The mempool remembers the expiry of a transfer that it drops, so that the verdict can be given by id. `statusOf` took that memory for the transfer.

**Fix.** Until finalized time gives the verdict, such a transfer is answered like one that never came: `past_expiry` if it is sent, and `unknown_transfer` by id. Clients already take both for no verdict, and a read by id still waits.

**Test.** `TestATransferThatExpiredAndWasDroppedIsNotPending`.

**Cost.** None.
