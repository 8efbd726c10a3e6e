# The audit failed a node for a `busy` that is allowed

**How it showed.** On a starved machine `busyHasACause` failed on two calls for receipts, which were told `busy` after 3.7 s.

**Cause.** The check's. docs/api.md lets any call but a health check give up after a second in line, and the check allowed that only to the five commonest routes. The node's line was stuck:
it refused posts and reads of transfers in the same seconds.

**Fix.** A rarer call may be told `busy` only if, for half a second of its wait, common ones at the same node stand still: they are refused too, or take half a second. It must still have waited its second, and counts towards the same 1% of the same calls.
`/v1/status` is now never excused, even when an operator asks.

**Test.** The record that failed passes. A new lie, a receipt told `busy` at a calm node, is told on every run and must be caught.

**Cost.** None.

**Tried against it.** The check's five older lies, which are still caught. Listing receipts among the common routes would have excused them at a calm node, and raised the 1%.
