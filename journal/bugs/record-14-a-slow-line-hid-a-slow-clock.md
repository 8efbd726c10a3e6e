# On a slow clock and a slow line, a fresh read lacked a final payment

**Found** by a model that checked a record of clients' requests against the promises.

**Seen.** With a clock 4 s slow and a line of 2.5 s, 12 of 12 balances with `fresh=true` lacked a payment that was final before the call. By id it was `pending` or `unknown_transfer`.

**Cause.** A fresh read waits for a block that is dated 2 s after the call, by the node's clock. It learned of a slow clock only from a block that came before its date, and on a slow line none does.
The check of heads already had the clock's error, from round trips to peers, and this one did not use it.

**Fix.** A block's date is put back by that error, for `fresh`, for `max_age`, and for the wait before `unfunded`. All of the error counts, and not only what is over 2 s, since other honest clocks may be ahead of the median.
`fresh=true` also waits until the clock has been compared with peers'.

**Cost.** A node with a slow clock now waits as long as one with a right clock. If most of a node's chosen peers report a later time, its fresh reads wait longer by as much, or are refused, as its heads were already.

**Tests.** `TestASlowLineDoesNotHideASlowClockFromAFreshRead`, `TestAFreshReadWaitsUntilTheClockHasBeenComparedWithPeers`.

**What is left.** A round trip cannot tell which way was slow. By reading, a line that is over 4 s slower inwards than outwards can still hide a clock that is over 2 s slow. The libraries compare the block with their own clock too.
