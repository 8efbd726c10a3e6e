# A genesis's refunds were written again at each finalization

**How it showed.** Found by the tester of the ledger's fixes, on real processes. 8,190 payers each made a deposit that would be refunded, and an idle consensus process then wrote 37 GB a day until the handoff.
With the 37,000 that [the longer queue](known-K7-least-deposits-fill-the-queue.md) allows it was 400 GB, where one refund meant 3.

**Cause.** The payouts that are due lay in the registry's summary, which each finalization writes. Nothing pays them until there are payloads.

**Fix.** They have a row of their own, which is written when they change. With the tables they would have let one refund in each block rewrite those.

**Test.** `TestRefundsThatWaitAreNotWrittenAgainAtEachFinalization`. The tester's script with 8,190 payers then gave 4 GB a day.

**Cost.** The store's format became `consensus/8`. Its migration went with [the next change of rules](promises-a-false-past-behind-a-checkpoint.md). After the handoff each payload pays 256, so the rest are still written about 150 times for the longest of those queues.

**Tried against it.** Nothing yet.
