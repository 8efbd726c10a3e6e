# A test's flood starved its own handshakes

**Found by** a model that repeated the end-to-end tests on crowded cores.

**How it showed.** In one run of two, `TestOneByteFramesFromManySubnetsLeaveANodeWithinItsMemory` failed before it had measured anything: a stranger's handshake timed out.

**Cause.** Each stranger began to flood as soon as it had connected, so the last handshakes competed with 120 writers in the test's own process.
That is inferred. The failure did not repeat, and it is not known which end of the handshake was late.

**Fix.** All strangers connect, and then all flood. The connections, streams, bytes and the limit of 600 MB are as before.

**Test.** The same one. In two runs on eight shared cores the node took 465 and 475 MB, and 252 and 254 MB with two processors.

**Cost.** The test no longer happens to make handshakes during the flood.
