# The log's shelf, and the other faults of the redesigned mempool

## The problem

[Six leads](bugs/mempool-leads-after-the-redesign.md) followed [the redesign](pending-means-kept.md). Three had one cause: every row of the log needed a
*charge* in memory, so the bound on memory was also a bound on what could be kept. An upgrade kept only 524,288 mined transfers, a node took 444 a second before the handoff,
and without fillers a stall would have filled the log with expired transfers that only finalized time may delete.

## The choice

| Option | Why not, or what it gave |
|---|---|
| Raise the caps | An hour of 8,000 a second is 29 million charges, or 4 GB |
| Keep no row for a mined transfer, and read the blocks again | The first release did. It cannot tell its own clients' from others', and a snapshot or a deleted `engine/` loses them |
| Key all rows by id, and keep no index | Every row would then be a random write, and nearly all are deleted within seconds. Not built |
| **A second table, with no index, for rows that need nothing for now** | The ordinary path is untouched: only beyond 100,000 mined, or in a stall, is anything moved |

Mined rows are keyed by their place in the chain. The first draft used the head's height and the row's number, but then anyone could send mined transfers
again and again, and each would get a new row. With places the shelf is no larger than the blocks that the node stores anyway, and an undone block's rows lie together.
Expired rows have no such bound, since they cost nothing, so beyond 2 GiB they keep their charges, and the node ends by saying `busy`.

One sweep goes round all the time, at 4,096 rows a second more than are added. So nothing depends on the pool having been told of an undone block: that only makes it quick.

**What it costs.** A shelved transfer cannot be found by its id alone. The chain answers for a mined one, and the last 131,072 expiries are remembered as before.
On a shadow chain the shelf is offered at 2,048 ids a second, so an hour of more than that is not all offered before it expires.

## The reserve for higher fees

Nothing that was called `pending` may be dropped, and an unpaid bid is free, so any bounded log can be filled. The question is what that takes.

| Rule for the reserve of 200,000 | Payers with money that fill it, by arithmetic |
|---|---|
| Anyone | 1 |
| A sixteenth of the free places for each payer, as for subnets | About 170 |
| One place each | 200,000, but an honest processor could then have only one transfer waiting |
| **Half for anyone; then 6,250 divided by the number of payers, and at least one** | About 44,000 |

A rising price for the last places was rejected, since P35 bounds the suggested fee. The reserve is now counted apart, so the subnets' part cannot use it up.

## The rest

- **Offers in a stall** went by a test that was made for pacing, and is false under strain. They now go by whether blocks come.
- **Free bids were offered at the full rate** while blocks had room: 3,072 ids a second, where the first release kept to 128. Offers are earned by inclusions again, but each payer's first is cheap,
  so one payer's crowd hides nothing. A transfer that has lost its place now waits for one in a line of its own, and not behind its next offer, and it keeps its age, so that the node renews no bid.
- **What funds a transfer** was sought among the newest 64 that paid its payer. A payer's turn now goes on from where the last one ended, and its transfer waits until all have been listed.
  Whoever sends a payer 20,000 free bids at the same node can so delay a repeated offer by five minutes. Its first push is not delayed.
- **Stale peers could outvote a handoff** at a legacy node that hears of no file. The word of most chosen peers that one is final now stands until most stand on a block mined since, or for an hour.
  The first release asked for twice as many as had given the word, which let three liars hold a node against five honest peers.
- **Backups left the log out.** They now hold it, and a restored engine merges it with any log that its home has, since either may have transfers that the other lacks.
- **Damage at the log's end** lost what was there. Each upkeep now copies the last 64 KB of commits to the file that counted them. Padding the log, so that Pebble would notice, was rejected: it would refuse the whole store.
  Damage elsewhere in the store still stops the node.
