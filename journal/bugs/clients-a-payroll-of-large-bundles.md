# A payroll of large bundles was never paid

**Found by** a model that tested the clients.

**How it showed.** With 500 orders of 16 steps, every call of `PayAll` and `payAll` was over the node's 1.2 MB.

**Cause.** Only `SettleAll` cut its batches by weight.

**Fix.** The uplink cuts every call by weight. The saved parts keep their 500 rows.

**Test.** `TestAPayrollOfLargeBundlesIsSentInCallsThatANodeTakes`, and its namesake in the SDK.

**Cost.** None.
