# Questions about holders made a node a tenth dearer

**Who found it.** The benchmarks against `b180da5f`, before any release had it.

**How it showed.** A node took 11 to 15% more processor time, and an engine at the peak slept 600 times a second where it had slept 430.

**Cause.** One question that a client waited for turned off the held reads of all links for a second, at both its ends. And every long poll asked one, though nearly all end with a receipt.

**Fix.** Only that one link is read at once, and a long poll seeks a holder only if its receipt is late. [The figures](../packets-and-wake-ups.md#the-time-that-was-lost).

**Test.** `TestHeldMessagesWaitUntilTheyAreReadOrTheHoldLapses`, `TestALongPollSeeksAHolderOnlyIfItsReceiptIsLate`, `TestASecondAnswerAboutATransferWakesNoCall`.
