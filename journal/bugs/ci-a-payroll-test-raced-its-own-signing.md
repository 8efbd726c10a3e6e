# A test of the SDK's payroll raced its own signing

**Who found it.** A model that was mending `pay`, on a starved machine.

**How it showed.** "A payroll signs no more than it has room to send" found 5 batches saved, where it wants 16.

**Cause.** The payroll's timeout of 3 s begins anew with each batch. Signing the sixth took longer than that, so the payroll rightly ended early.

**Fix.** The short timeout applies from the sixteenth batch on. The test still wants exactly sixteen, after 3 s in which a seventeenth could be signed.
