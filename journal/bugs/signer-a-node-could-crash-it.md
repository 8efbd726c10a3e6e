# A node could crash its signer with an oversized host record

**How it showed.** Found by a model that read each `Must…` call after [a signed file had crashed the engines](network-a-signed-file-crashed-every-engine.md), and then shown by a unit test.
It takes a node that has the right id, and lies. Such a node could stop the standby's votes too.

**Cause.** The link is in JSON, which keeps to no limits. The signer hashed a twin's host record to verify it, and the encoder panics on an address of over 512 bytes.

**Fix.** The record must encode before anything else is done with it.

**Test.** `TestAHostRecordThatIsOverItsLimitsIsRefusedUnhashed`, and `FuzzANodesMessageEndsNoRun`. `TestWhatIsOverALimitDoesNotDecode` holds the premise on which every other such call rests.
