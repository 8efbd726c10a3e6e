# The last wrong answers

Five known issues still lost money or answered wrongly. This says what caused each, and what else was considered.

## A witness that went unheard

**Cause.** A node counts a `here` vote as word of the time only from the peer that its signers' host record names. Records are saved every 15 s, so an early power cut took the witness's from all three rebooted nodes.
Each then compared directories with a random neighbour, ever less often, and only the witness had the record. A trace showed it: the one failure in some 200 runs had 24 of the witness's votes arrive, all from a peer with no record.

**Fix.** A node goes round its neighbours in turn, and at eight a slot while it looks for witnesses. And a hearing lasts 16 slots, not 7, while a tenth of the stake is connected and unheard, or is voting from a peer with no record.

**Not chosen.** To save records sooner would not help an empty disk. To wait for a connected validator without limit would let one that boots in 1970, and so says nothing, keep an honest blackout from ending.

## A stale head just after a cut

**Cause.** The run's record was not traced, so this is the fault that fits, and a test shows it. The grace for blocks that the head lacks runs from their arrival, and a notarization was weighed against the slot in which the silence ended.
Neither limited the age of the head at the moment that serving began again.

**Fix.** A node begins to serve only with a head that bears a time under 3 s old. No successor can be older than that. Meanwhile its lease is marked as stalled, so it takes transfers.

**Not chosen.** To demand that age always would take the head from every busy node. To demand it without end would shut out a node with a fast clock or slow links, so it gives in after 8 s in which all else was well.

**The engine's own stops.** A later run showed a second way in. After a cut of 12 to 13 s the core had never stopped serving. The engine had, for want of a finalized block, and then served heads 8 to 11 s old for up to 0.5 s.
So the rule is now `readiness.TooOldToResume`, and the engine asks it too, after any moment in which it was behind or had no lease. Its 8 s run alongside the core's. The effect on a busy node's share of `syncing` was not measured.
A node whose heads are always old, and whose lease lapses within each 8 s, therefore never resumes. To count the 8 s across lapses was not chosen: they could run out just as a second cut's backlog came.
To move the rule wholly into the engine was not chosen: only the core can date a head with no payload, and its stall also keeps a node that has just started from giving finalized answers.

Readiness became a pure function at the same time. A query used to note that the node had caught up, so a node that nobody asked in a good moment had not. Two test fixtures passed only because of that.

## Calls that were reset in a start

The engine opened its port first, to find early that it was in use. It still tries the port then, but closes it until it can answer. To answer `syncing` in the meantime would need a second server, and every client already handles a refusal.

## A sale that two releases refund

| Option | Why not |
|---|---|
| The new refund searches for the old one | It stops only one order of the two, and reads the chain since the sale again |
| The ledger or the mempool recognises the old refund | Its reference is a hash of the sale's id, so that needs a row or an index for every sale |
| Version 3 hashes its bodies under a new domain | It would stop the old program even at a lying node. But it changes every verifier, and the old program would only say that the block is not the finalized one |

Chosen: the old refund must read the sale's block before it signs, so a node gives blocks of version 3 only to a reader that names those rules. The first release's program was run against two devnets.
At the one without this it refunded a sale, and at the other it exited with the advice to upgrade. The name travels in `Accept`, since the first release's nodes refuse unknown parameters.
The cost is that an old feed which trusts its node stops at the first block of version 3, where it stopped at the first bundle.

## A payment declined ahead of its funding

The builder alone knows exactly who is short, and the mempool alone what waits. So the mempool counts waiting transfers by payee, in a fixed table of 128 kB, and a full block spares a short payment whose payer has a count.
A block with room has tried everything, and declines it. Sparing earns no fee, so a block does it for 4,096 at most. To put such payers last in the mempool's order was not built: it knows only floors under balances, and none after a reorg.

A bundle is now listed as funding for each payee. With every such link in a slab of its own, a kept transfer took 145 bytes, against a budget of 140. So the first link stays inline, and the others share an eighth of the pool's size.

`TestKnownIssueInAVastBacklogAPaymentIsDeclinedBeforeItsFundingComes` shows the 4,097th such payment being declined.
