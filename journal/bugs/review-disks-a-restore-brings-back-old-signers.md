# A restore undid a new home's change of signers

**How it showed.** Found by the tester of the operator's tools, on real processes. A home was made with the current file, and given a backup from before a change of signers. The engine called its own file unsigned, and advised going back to the replaced keys.

**Cause.** The restore kept the home's `network.json`, and put the backup's record of the installed file beside it.

**Fix.** That record is left out if the home's file has a higher number.

**Test.** `TestARestoreBringsNoOlderSignersIntoAHomeThatHasANewerFile`.

**Cost.** A home that has never started trusts its own file after a restore, as it would without one.

**Tried against it.** The tester's script was run again.
