# An imported signing record jammed a round for good

**How it showed.** With exactly a quorum, a key moved from the one node that had seen a notarization. The new node neither voted in that round nor ended it.

**Cause.** The record barred the round, and lacked the certificate that ends it.

**Fix.** The record carries the highest certificate, which the new node verifies and repeats.

**Test.** `TestAnImportedRecordDoesNotJamTheRoundInWhichItFinalized`.

**Cost.** The export's format has changed.

**Tried against it.** Nothing more.
