# A repeat of a paid `pay --trust-node` exits 1

**Found by** a model that tested the exit codes.

**How it showed.** The first run paid and exited 3. With the node down, the repeat exited 1.

**Cause.** It asks the node for the chain's id before it looks among the saved payments.

**Open.** No fix has been tried, and it has no test yet.
