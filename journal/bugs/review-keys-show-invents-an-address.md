# `keys show` printed the zero address for any file of JSON

**How it showed.** Found by the tester of the operator's tools, with the real command, on a validator's keystore. It exited with 0.

**Cause.** Any object passed for an encrypted key.

**Fix.** One that names no address is refused.

**Test.** `TestKeysShowInventsNoAddressForAnotherKindOfFile`.

**Cost.** None.

**Tried against it.** The tester's script was run again.
