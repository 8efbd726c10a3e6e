# A few transfers that nobody could fund held up all of a legacy miner's offers

**How it showed.** Found by a tester of [the steady offers](promises-a-row-of-payments-through-a-legacy-node.md), on real processes. Two legacy miners offered one upgraded peer the same 16 transfers, which the real chain could not take.
Other people who funded an account through one of them, and paid on from it, waited up to 37 s. Before that fix it was 9. Nothing was lost.

**Cause.** If another peer had been asked for anything in a list, the node waited 3 to 6 s before it read the sender's next list. With steady offers, such lists came faster than that.

**Fix.** The wait runs aside, for up to 4,096 ids from all peers together. Beyond that it holds the stream as before, which keeps a backlog from being fetched from every peer at once.

**Test.** `TestAnOfferThatMustWaitDoesNotHoldUpItsPeersNext` in `txgossip`.

**Cost.** Up to 4,096 more transfers in 3 s may be fetched again. Whoever keeps that many ids waiting, as any peer can, brings the old delay back.

**Tried against it.** The tester's script, once, on real processes: all 181 payments arrived, and the longest wait was 7 s.
