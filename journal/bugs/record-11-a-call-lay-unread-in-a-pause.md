# A feed that began at a fresh `now` missed a payment, after a pause

**Found** by a model that checked a record of clients' requests against the promises.

**Seen.** The engine was paused for 12 s as the call came. Its cursor was past a payment that was made 1 s after the call.

**Cause.** `now` goes back by as long as the call has waited, and that was counted from the start of the wait for a fresh block. The call had lain in its socket before. It could also have stood aside for slow blocks.

**Fix.** The wait is counted from the start of the handler. For 5 s after the process has stood still for over 2 s, or the machine has slept, it is counted from the start of that. If that is over 512 blocks back, the answer is `syncing`.
To refuse after every pause would have been simpler, but an earlier cursor only repeats some payments, as a fresh `now` always may.

**Test.** `TestNowHasWhatWasPaidWhileTheCallLayUnread`.

**What is left.** A node cannot know how long a call was held in the network, or by a proxy. A shop that gives out its address only after the answer does not depend on that.
