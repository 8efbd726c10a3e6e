# On short slots, a returning node never caught up

**Who found it.** CI, in `TestEitherLayerReturnsFromAnOldOrEmptyDisk`.

**How it showed.** A node that was 500 blocks behind had not served the head after five minutes. Its log said "fetched 748 of 748 beacon blocks".
We played that one absence eleven times. Ten took 2.6 to 5.2 s, and one took 33 s. In that one the node fetched 41.5 blocks a second, until an era ended.

**Cause.** A pull of the finalized chain orders whatever has become final since its last order, so near the head each range is of one block.
A peer answered 20 requests for ranges a second, whatever the slot. With slots of 60 ms the chain grows by 45 blocks a second, and the node had two peers.
Once it had spent their bursts, it could not gain. So the test failed only on a machine that was quick enough to make over 40 blocks a second, and passed on a busy one.

**Wrong guesses.** The wait for a new final block after a restart, which was the newest change; an engine that was stuck; the pace of answers, which does not apply on loopback.

**Fix.** Requests for blocks, ranges and statuses are limited by the slot, as gossip and votes already were: 40, 40 and 8. On slots of 2 s or more the limits are as before.
We did not make the pull gather its last blocks into one range. That would cost a round trip on long links, and a short pull would still begin with single blocks.

**Test.** `TestOnShortSlotsOnePeerServesSingleBlocksFasterThanTheChainCanGrow`. The test that found it is unchanged, and its first absence took 2.8 to 6.0 s in fifteen plays.

**Cost.** On a network with short slots, a peer may ask more often. The answers at once, and their pace in bytes, are bounded as before.
