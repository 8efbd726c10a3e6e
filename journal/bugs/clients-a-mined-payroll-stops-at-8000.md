# Before the handoff, `SettleAll` never sent anything past its first 8,000 transfers

**How it showed.** Found by the tester of the clients, on real processes. Of a payroll of 9,000 the last 1,000 never left the client, in Go or the SDK, however often it was settled.

**Cause.** At most [8,000 may be open](review-merchant-open-transfers-hold-up-later-batches.md). Only a final outcome or a refusal freed a place, and before the handoff nothing is final.

**Fix.** A transfer that some node has in a block frees its place too, since it is no backlog. It stays open, and is still sent until it is final.

**Test.** `TestTransfersThatAreInABlockHoldUpNoOtherThoughNothingIsFinal` and its twin in the SDK, which failed before the fix.

**Cost.** Before the handoff the whole payroll is open at once, and each node is asked about it every 8 s. Only then does the client learn of a block, so about 8,000 are sent in each 8 s.
A liar that calls them all included lifts the bound, as it could by refusing them. In a stall that makes no blocks, the rest still wait behind 8,000 that are pending.

**Tried against it.** The tester's script: all 9,000 were paid, in Go and the SDK. So were 30,000, in Go.
