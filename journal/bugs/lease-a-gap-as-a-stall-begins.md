# As a stall begins, a node that is in touch refuses transfers for some milliseconds

- **Found by** a model that recorded clients under faults.
- **How it showed.** About 14 s after half of the stake died, `POST /v1/transfers` said `syncing` for the first 2 to 10 ms of a slot. Nothing is lost, and a repeat is taken.
- **Cause.** The last lease that vouches for the head ends as the stall's slot begins, and the stall's own lease is announced only then.
- **Fix.** To lengthen the first would serve a head that no quorum vouches for. So it names a second time, until which the node is only in touch, and the engine counts the span between the two as a stalled lease.
  That time is the one that a stalled lease would have had, so a node that is cut off gains nothing.
- **Test.** `TestTheLastLeaseBeforeAStallKeepsANodeInTouchOnlyIfItHearsTheOthers` and `TestAsAStallBeginsANodeThatIsInTouchTakesTransfersAndNamesNoHead`.
- **Cost.** One more field in a fork choice, which is set only in the last slot before a stall.
