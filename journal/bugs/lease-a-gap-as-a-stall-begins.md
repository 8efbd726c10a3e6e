# As a stall begins, a node that is in touch refuses transfers for some milliseconds (open)

- **Found by** a model that recorded clients under faults.
- **How it showed.** About 14 s after half of the stake died, `POST /v1/transfers` said `syncing` for the first 2 to 10 ms of a slot. Nothing is lost, and a repeat is taken.
- **Cause.** The last lease that vouches for the head ends as the stall's slot begins, and the stall's own lease is announced only then.
- **Not tried.** To lengthen the first would serve a head that no quorum vouches for. The engine needs a second time, until which it is only in touch, and that changes the engine API and rule 13.
- **Test.** `TestKnownIssueTheLeaseEndsAsAStallBeginsThoughTheNodeIsInTouch`.
