# A mempool with room deleted the transfers whose funding was orphaned too

**How it showed.** Found by the tester of the core, on real processes. A miner that was cut off took a payment to a new account, and then 17,000 payments from it. Its fork lost.
The funding was included again within seconds, but none of the 17,000 was, though the mempool was 92% empty (P23, P7).

**Cause.** Once 16,384 places were taken, each upkeep deleted whatever a payer's balance did not cover at that moment.

**Fix.** Nothing is deleted for lack of money. Such a payer is doubted, so it waits last and gives way first. The doubted can now be many for long, so three things keep them harmless:
a payer who is newly doubted, or paid, has its balance read before the others; a start reads every payer's balance; and orphans and short-lived transfers may take a doubted payer's place.

**Test.** `TestAPoolWithRoomKeepsTransfersWhoseFundingWasOrphanedToo`. For the three things, `TestACrowdThatCannotPayDelaysNoPayerWhoseMoneyIsBack` and
`TestAPoolFullOfPayersWhoCannotPayHasRoomForOrphansAndShortLivedTransfers`. Two older tests required the deletion, and now require that the places go to newcomers.

**Cost.** Transfers that can never pay may hold the mempool's spare memory until they expire, an hour at most. A builder may pass over 32,768 of them for each block, where it was about half as many,
and they share the offers of relayed transfers, as bids that no block takes already could. A start reads one balance for each waiting payer.

**Tried against it.** Those tests, and the tester's case on real processes: all 17,000 were final within 31 s of the healing.
