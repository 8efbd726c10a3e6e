# In a stall under load, one address's `/v1/status` gets `busy`

**Who found it.** A model that tested stalls under load. b180da5f does not have it.

**How it showed.** At 2,500 payments a second from one address, 7 and 9 of 18 probes from that address got 429. Another subnet's got 200.

**Cause.** Calls that waited for [a second holder](../a-second-holder.md) did not ask whether there was room to wait, as every other wait does, and so filled that address's.

**Fix.** They ask. With no room the transfer is still kept, and the answer is `syncing` or `busy` at once.

**Test.** `TestCallsThatWaitForHoldersLeaveRoomForTheirCallersOthers`.
