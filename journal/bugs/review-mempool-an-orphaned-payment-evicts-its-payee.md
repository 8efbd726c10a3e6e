# A payment in an orphaned block cost its payee all its places in a full mempool

**How it showed.** A payer with ample money held a full pool. A block that paid it 5 was orphaned, and transfers at half its fee then displaced all of its own.

**Cause.** The mempool had begun to [doubt those whom an orphaned block paid](api-bids-whose-money-was-undone.md). A doubted payer gives way to any newcomer, and its balance was read only at the next audit.
So whoever could have a block orphaned could choose the victims.

**Fix.** The balance of a doubted payer is read before a newcomer takes its place. One that has the money is trusted again.

**Test.** `TestBeingPaidInAnOrphanedBlockCostsAPayerWhoHasTheMoneyNoPlace`.

**Cost.** In a full pool, one read for each doubted payer and head. A newcomer waits for 64 reads at most, and is told `busy` if all of those had their money.

**Tried against it.** Newcomers from a client and from a peer, and a payer whose money is really gone. By reading: a newcomer that needs two places has only the first one's payer read,
and transfers that return from an orphaned block have nobody's. Each of those costs a doubted payer one place.
A second reader got round the fix with one unsigned transfer in the payer's name, for more than it had. That marked it as short of money, so it was not read again, and lost all its places.
The mark now counts only if the balance that was read does not back what is waiting. The same test has that case.
A third reader found no way round that by reading, and no panic or broken index in 400 random histories with orphans.
