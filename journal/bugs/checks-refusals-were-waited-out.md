# The end-to-end tests waited out any refusal, and `stranded` lacked its late transfer

**Who found it.** A model that reviewed the checks.

**How it showed.** `finalAccount` waited out `syncing` at a node that had already given a balance, and did not compare the balance that the node still gave by height.
And the journal said that `stranded` sent the legacy node a late transfer, which a later commit had taken out.

**Fix.** Such a refusal now fails the test, unless the node has met a fault or finality has paused there. The balance by height must be the same. The late transfer is back.

The first form of the rule knew of a fault only if the test had sent a signal, and so failed a node whose consensus process had just stopped on a full disk, 30 ms after it was started again.
A start now counts too, and a fault lasts until the node gives a balance that the old process's lease cannot cover.

**Test.** `requireFairRefusal`, in test/e2e/consensus/crash_test.go, and the scenario `stranded`.
