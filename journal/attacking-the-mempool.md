# Attacking the mempool's log and the API on real processes

## The outcome that broke once

A run of `ten-times-the-most` had [broken `outcome` once](overload-at-the-api.md), and its record was lost. Three more runs, of 327,000 transfers each, did not. The cause is therefore not proved.

The likeliest is that the run was stopped while the last transfer was still open, since that check also counts a transfer with no outcome. Those runs always end with a few such.
In the record that was kept, the lab was what held them up: one was posted 24 s after it arrived, and again 57 s after an answer that should have brought it back in 12. It was then answered at once.
Of 1.6 million look-ups, 97% had no answer, most likely because they never got one of the lab's places for calls. In another run `live` broke for two transfers, whose answers were not examined.
The check of expiries could also fail when the lab is stalled, since it allows the lab one slot to see the final block. Its worst margin in that record was 0.4 s of 2.

So that scenario measures the lab, and not the nodes, even with six cores for the lab.

## Losing a transfer

None that had been called `pending` was lost.

| Attack | Result |
|---|---|
| In a stall: kills during calls, a full disk, failing syncs, a deleted log, a restore; 500 expire. `TestWhatWasCalledPendingOutlives...` | Every outcome was right |
| 161,000 mined on a fork, two kills, a backup restored over nothing, a reorg, and a kill during the offers | All arrived, in 172 s |
| The same, mined by `8cc7da15` and then upgraded, with no restore | All arrived, in 172 s |
| The same on a shadow chain | All arrived, but in 298 s, where the libraries' transfers live for 300. After the first fix below, in 138 s |

**One payout starved a shadow chain's offers.** A transfer goes with what funds it, 64 in each turn, where other payers get one. A shadow chain keeps mined transfers until they expire, so each repeat of one payout
listed its 40,000 takings again, and two thirds of all ids offered were repeats. After a payer's first turn in a list, mined funders that have been listed are now passed over.

**Free bids could hold a victim's transfer back.** 20,000 that name it as payee counted as its funding, and went at 64 a second. A payer now waits 45 lists at most for funders that no block has had.
The alternative, to offer a transfer regardless shortly before it expires, fails when one with a longer life is ahead of it.

**A payout was declined after a reorg, in all three of the large runs.** The order of offers cannot prevent that: a builder takes payers in turn, and the orphans of one block came back in reverse.
The builder now [puts off](../internal/execution/chain/builder/putoff.go) what would be declined to the end of its block. That mends a small reorg, and not those runs, which are a known issue.
To hold such a transfer for later blocks would let it wait among the candidates without paying.

## Memory

With two accounts of its own for each transfer, 200,000 from clients took 117 MB in the mempool and the log's index. The two now share 85 MB, measured as 88, which is 126,000 such transfers. An ordinary mix keeps all its places.
The index also comes out of the clients' budget, and the state's caches shrink when clients hold much. The dearest column fell from 699 MB to 666, and so is still over the limit.
What is left to cut would cost speed that was not measured: one long answer at a time (33 MB), write buffers of half the size (24), and a quarter for clients instead of a third (9).

## Overload

Twelve nodes on two cores. The first figure is from a machine of 32 cores that also played `surge`, and the second from four cores of a busy one. Each is one run.

| Scenario | Offered | Carried | Payments 30 s later |
|---|---|---|---|
| `most-carried` | 1,400, 1,700, 2,000 | 1,012, 888, 1,639 | |
| `twice-the-most` | 3,200 | 1,374; 1,494\* | A p99 of 7.1 s, against a limit of 6; void |
| `twice-at-the-suggested-fee` | 3,200 | 873; 1,602 | Within the limit in both |
| `ten-times-the-most` | 16,000 | 818\*, 1,107\*; 1,369\* | 8.5 s, within the limit; 6.4 s |

\* Void, since the lab sent late. The levels of `most-carried` do not even rise, so the most is known only roughly, and draining a backlog carried up to 2,151.

Payers of the suggested fee are not paced, since P34 forbids turning them away. They could be kept in the log and pushed at the pace of blocks. That was not built: these runs cannot tell whether pacing gains anything.

`surge` passed, with a p99 of 5.5 s and 580 MB. At 104 a second, twenty nodes that filled one core never said `busy`. Engines that ran for a sixtieth of the time said it to 297 posts, with no backlog that could be paced.
