# A liar could have a refund raised again every minute

**How it showed.** The only node sat on a refund, suggested 100 times the least fee, and answered each raise with `unfunded` while it passed it on. One call paid four raises in five minutes, and `refund` runs for an hour.

**Cause.** A refusal ends `Settle` early, and is no verdict. Both libraries then signed a new raise, which their own advice to payers forbids.

**Fix.** The same raise is sent again until its outcome is proved. Another is signed only after a proved expiry.

**Test.** `TestALiarCannotHaveOneRaiseAfterAnotherSigned`, and its twin in the SDK. Both failed before the fix.

**Cost.** None.

**Tried against it.** The floods of the first fix, in both libraries. Each new call may still send one raise of its own.
Another reader played 30 random floods in Go, each with twelve callers that were cut off at random moments, beside that liar. Each paid exactly one refund.
The bound is one raise for each ten minutes of a call: a sole liar that sat on the refund, and kept lifting its suggestion, collected six in an hour.
They also had [a liar end a refund before its raise](review-merchant-a-liar-ends-a-refund-in-a-flood.md), which is mended.
