# Go could not check a receipt that the SDK called false

**Found by** a model that tested the guards.

**How it showed.** A receipt of another era had a vote that did not fit its header. Go said that it could not check it, or renewed it. Neither library proved a false payment.

**Cause.** Go compared the two only when it came to the signatures.

**Fix.** It does so before it looks at the era.

**Test.** `TestAReceiptWhoseVoteDoesNotFitIsFalseInAnyEra`.

**Cost.** A true old receipt that is damaged just there is no longer renewed, and must be fetched again.
