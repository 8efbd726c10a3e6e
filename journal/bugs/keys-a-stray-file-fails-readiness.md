# One stray `.json` among the keys failed `/readyz`

**Who found it.** A model that tested the fixes of signers.

**How it showed.** Every key voted, yet all of that signer's nodes said that they were not ready.

**Cause.** Each `.json` counted as a keystore, and [one that does not open means missing stake](signer-ready-without-its-signer.md).

**Fix.** A file that is surely no keystore is passed over. One that is cut short, holds a sealed secret or is named after a key still counts.

**Test.** `TestOnlyAFileThatMayHoldAKeyCountsAsUnreadable`.

**Cost.** None.
