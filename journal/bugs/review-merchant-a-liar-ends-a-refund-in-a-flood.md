# In a flood, one liar could keep a refund from ever being raised

**How it showed.** The honest node had no room for the least fee, and said `busy`. A liar said `unfunded`. The refund ended at once as `unknown`, before the minute after which it sends a raise.
So it was never paid while the flood lasted, however often it was asked for.

**Cause.** Both libraries gave up on a transfer that no node had taken, if any one node called it `unfunded` or `fee_too_low`.

**Fix.** They go on while another node says `busy` or `past_expiry`, since both ask for the transfer again. That holds for every payment and batch.

**Test.** `TestInAFloodALiarCannotEndARefundBeforeItsRaise`, and its twin in the SDK. Both failed before the fix.

**Cost.** A payer who really is unfunded hears of it only once no node is busy, or at the timeout. A liar could already cause that wait, by saying `pending`.

**Tried against it.** Only fake nodes. No second reader has attacked it. By reading, a liar still ends a call if every honest node is silent for 2 s, syncing or cut off. It is safe to call again.
