# After a snapshot, the mempool kept the first rules until another block came

**Who found it.** A model that tested the core.

**How it showed.** An empty engine took a snapshot in a stall that began at the snapshot's block. It said `fee_too_low` and `no_bundles_yet` of transfers that its peer took.

**Cause.** The mempool learned of the head only from added blocks, and a snapshot adds none.

**Fix.** The chain announces every snapshot. The mempool takes up its rules and its time, and forgets the balances that it had read.

**Test.** `TestASnapshotIsAnnouncedThoughItOrphansNothing` and `TestThePoolTakesUpTheRulesOfASnapshot`.

**Cost.** None.
