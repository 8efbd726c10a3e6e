# An old chain's saved transfer was called forged

**Found by.** A model that tested homes and relaunches.

**How it showed.** After a relaunch `client.pay` threw for a payment that was made, and the guide said to make a new one.

**Cause.** The libraries' check of a signature knew nothing of predecessors.

**Fix.** `pay` and `settle` give unknown, and name the transfer to look up on the old chain. The guide says to do that first.

**Test.** `TestAPredecessorsReceiptsAndTransfersAreNotCalledFalse`, and its twin in predecessors.test.ts.
