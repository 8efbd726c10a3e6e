# A legacy node's peers fetched long-final transfers from it again and again

**How it showed.** Found by the tester of the fixes to the mempool, on real processes. On an idle network after the handoff, a legacy node sent 122 to 183 KB a second of transfers that had been mined before it.

**Cause.** A legacy node [offers what its blocks hold](review-gossip-a-shadow-block-buries-a-transfer.md). A peer asked for every id that its mempool had forgotten, found the transfer included, and forgot that too.

**Fix.** A mempool remembers the expiry of a relayed transfer that was long included or unfunded. When that id is offered again it asks its chain, and fetches the transfer only if that lacks it.

**Test.** `TestALongIncludedTransferIsFetchedOnceUnlessAReorgUndoesIt` in `txgossip`.

**Cost.** Up to 10 MB, by arithmetic, and a read of the chain for each such id that is offered. Each peer still fetches each transfer once in each run, and the ids still take up to 33 KB a second.
A peer that is sent over 131,072 such transfers, as by an attacker, forgets the oldest and fetches them again.

**Tried against it.** The tester's script, on real processes with three peers. With 4,000 transfers the traffic ended within a minute. With 30,000 it had halved when the run ended, after 90 s.
To leave out the blocks from before the handoff was weighed, but a legacy node has only its peers' word for where that was.
