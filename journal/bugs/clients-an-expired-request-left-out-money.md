# An expired request left out money that came under its reference

**Who found it.** A model that tested the clients.

**How it showed.** Of payments of 200 and 300 towards 500, `request wait` named only the last. A request whose 500 were captured from a hold expired unpaid.

**Cause.** In Go each short payment replaced the verdict. Both libraries counted only `pay` steps.

**Fix.** The verdict names every short payment, and a `capture` counts.

**Test.** `TestAnExpiredRequestNamesEveryPaymentThatWasTooSmall`, and `TestACapturePaysARequestAndNoOtherStepOfAHoldDoes` with its twin in `till.test.ts`.

**Cost.** None.
