# A payroll that was settled again ended `unknown`, and left rows unpaid

**Who found it.** Two models, which tested the clients and followed up leads.

**How it showed.** From 150 ms away, 450 of 600 paid rows were reported in the default minute. Behind 14,000 paid rows, 500 unpaid ones were never sent.

**Cause.** An old verdict comes without its receipt. Both libraries fetched those one at a time, inside the stream's deadline, and each row kept its place among the 8,000 meanwhile.

**Fix.** The stream is read on, and each node is asked for 64 receipts at a time, others than the rest are. In `settleAll` such a row gives up its place. The SDK's default minute runs from the last final row, since any fixed limit fails at some size.

**Test.** `TestOldReceiptsAreFetchedTogetherAndNoOtherNodeSpoilsThat`, `TestPaidRowsThatWaitForTheirReceiptsHoldUpNoUnpaidOne`, and their like in the SDK's `client.test.ts`.

**Cost.** Up to 64 more connections to each node. `settleAll` with no `timeoutMs` can take over a minute.
