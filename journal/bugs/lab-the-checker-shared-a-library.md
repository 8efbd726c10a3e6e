# The checker verified signatures with the node's own library

**How it showed.** By reading its imports. To verify in batches it had moved from Go's `crypto/ed25519` to the library that the node uses, so a forgery that fooled one would fool both.

**Fix.** It uses Go's again, one signature at a time on every core. That makes the check after a run slower, and costs the run itself nothing.

**Test.** `TestImportsFollowTheArchitecture` now forbids the checker that library.
