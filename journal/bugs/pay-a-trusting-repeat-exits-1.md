# A repeat of a paid `pay --trust-node` exits 1

**Found by** a model that tested the exit codes.

**How it showed.** The first run paid and exited 3. With the node down, the repeat exited 1.

**Cause.** It asks the node for the chain's id before it looks among the saved payments.

A saved transfer also exited 1 if the checkpoint was too old, or the rules too new. `payroll` and `refund` had the same fault.

**Fix.** All of these exit 3. The saved payments are filed by the chain's id, so they cannot be searched first.

**Tests.** `TestARepeatHasNotFailedWhileItsNodeIsDown` and `TestARepeatThatCanProveNothingHasNotFailed`.

**Cost.** With no node, a first `refund`, and a first `pay --trust-node` with no network file, exit 3 as well.
