# `Client.Receipt` on a client that trusts its nodes killed the process

**How it showed.** Found by the tester of the clients, on real processes. `c.Receipt(ctx, id, c.Verifier())` with `TrustNodes` panicked on a goroutine of the library, where no caller can recover.

**Cause.** Such a client has no verifier, and `Receipt` did not check for that, as `Verify` and the SDK do.

**Fix.** It returns an error that says what to do.

**Test.** `TestAReceiptWithNoVerifierIsAnErrorAndNoCrash`, which crashed before the fix.

**Cost.** None.

**Tried against it.** The tester's program now prints the error. The client's other uses of its verifier were read.
