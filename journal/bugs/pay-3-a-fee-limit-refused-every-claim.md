# A fee limit that suited a payment refused its claim

**Found by.** A model that tested paying once.

**How it showed.** `pay --reference … --fee-limit 2` exited with 3 at every repeat.

**Cause.** The claim weighs 3, and took over a limit that was meant for a weight of 1.

**Fix.** The limit holds for each unit of the claim's weight. To leave the claim out instead would let two machines pay.

**Test.** `TestAClaimIsLeftOutOnlyIfItWouldTakeWhatThePaymentNeeds`.
