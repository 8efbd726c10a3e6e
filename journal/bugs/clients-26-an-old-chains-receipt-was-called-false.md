# An old chain's receipt was called false

**Found by.** A model that tested the clients.

**How it showed.** After a relaunch `receipt verify` exited with 20 for every kept receipt.

**Cause.** The verifiers called any other chain's receipt invalid.

**Fix.** A predecessor's gets an error that is no verdict, and names the exported block.

**Test.** `TestAPredecessorsReceiptsAndTransfersAreNotCalledFalse`, and its twin in predecessors.test.ts.
