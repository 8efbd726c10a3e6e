# One liar kept `find ID` at `pending`

**How it showed.** A node that was first in the list called a final payment pending, and the honest node was never asked.

**Cause.** A look-up ended at the first answer, proved or not.

**Fix.** In both libraries, a status that is not final stands only when the other nodes have answered or had two seconds.

**Test.** `TestALiarCannotKeepAFinalPaymentPending`, and its twin in the SDK.

**Cost.** A look-up of a transfer that is not final asks every node, and a frozen one delays it by two seconds.

**Tried against it.** A frozen node beside the liar. The first case was run again on real nodes, and passes.
A second reader ran `find` in a stall of real nodes, and got `pending`. By reading, of answers that are not final the first still stands, even if another says `would_decline`.
That was then [proved and mended](review-merchant-a-look-up-hides-a-decline.md).
