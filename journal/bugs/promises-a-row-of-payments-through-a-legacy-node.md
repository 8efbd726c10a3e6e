# Payments that fund each other passed through a legacy miner at one in 20 s, and expired (partly open)

**How it showed.** Found by the tester of the fixes to the mempool, on real processes, with no fault. Money went through 40 new accounts, each paying on once a legacy miner said `pending`. With a life of 120 s, 24 expired.

**Cause.** The real chain refuses a payment until a block has its funding. The legacy node [offered it again](review-gossip-a-shadow-block-buries-a-transfer.md) ever less often, down to every 20 s.

**Fix.** It offers each every 4 s, with no back-off.

**Test.** `TestABuriedTransferIsOfferedNoLessOftenAsItWaits` in `txgossip`. What is left: `TestKnownIssueALongRowOfDependentPaymentsOutlastsItsLifeAtALegacyNode`. Both count offers, and run no chain.

**Cost.** A legacy node offers up to five times as many ids, within the same 1,024 a second. It now reaches that with about 4,000 live transfers in its blocks.

**Tried against it.** The tester's script, on real processes. A peer waits 3 s before it asks for a transfer again, so offers cannot usefully come much sooner. And no pace saves every row, since shadow blocks can outrun real ones.
