# `LARCHMONT_KEY` kept `pay --save FILE` from settling a payment

**Found by.** A model that followed the merchant's guide.

**How it showed.** It exited with 1 for a payment that was made.

**Cause.** A key with no payment was refused, even if it came from the environment.

**Fix.** When only a file is to be sent, the variables for the key, the sponsor and the grant are ignored.

**Test.** `TestVariablesForOtherCommandsDoNotKeepAFileFromBeingSent`.
