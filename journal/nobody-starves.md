# Nobody starves

## The problem

`national-day` collapsed twice on hosts that withheld 15 and 18% of the time, and [old transfers were passed by later ones](bugs/overload-a-busy-payer-was-passed-for-ever.md).
And 250,000 transfers with full memos, sent during an outage, once took 172 s to clear. Neither had been traced.

[withheld.py](../experiments/starve/withheld.py) plays a scenario while busy loops take a fifth of each core. [carried](../experiments/carried/starved.go) says whether transfers waited for a node to take them, or for a block.

## Why national-day collapses

These runs were in turn on 32 quiet cores, under those loops. None broke `live`. Waits are in seconds.

| Blocks hold up to | p50; p99; the longest | Largest node, MB | |
|---|---|---|---|
| 16,384 (`0cb1fb27`) | 5.13; 6.75; 7.98 | 600 | |
| | 4.77; 6.82; 12.68 | 584 | |
| | **7.54; 68.8; 115** | 637 | The host withheld 58 core-seconds too |
| 32,768, with the order by age (`d6e0d8ac`) | **6.44; 42.2; 78** | 647 | The host withheld 68. The returner took 104 s, and **`labelled` broke** once |
| | 5.13; 7.21; 10.69 | 608 | |
| | 5.22; 7.53; 14.01 | 628 | |

The cores were only 70 to 75% busy, even in the collapses. In calm runs blocks came 1.4 to 1.6 s apart, so at 10,000 a second they were nearly full.

1. The kill puts them 1.9 s apart. Each is then 16,384, and the network carries 8,700 a second.
2. Waits pass the merchants' 8 s, and their batches fall into single calls: from 11,000 a second to over 50,000. That keeps blocks slow.
3. The throttle begins, and refuses the same transfers again and again. Of the p99 of 68.8 s, about 51 went by before a node took the transfer.

With 32,768 the collapse carried 8,500 to 10,000 a second, in blocks 2.1 to 2.5 s apart. But the calm runs were 0.5 s slower, and over their 600 MB.
**So blocks double only in a backlog,** when more waits than the last four blocks held, or over 40,960. That form is not in the table.

Four cores could not show this. Three nodes passed with a p99 of 2.8 s, since their rounds are short. Four at 10,000 a second, and six at 7,000, were plainly short of processor time.

## The order of a block

| | A busy payer, while more payers wait than a block holds | A till behind one payer's flood |
|---|---|---|
| By payer in turn, as it was | Waits until the backlog ends | Has all the room |
| One queue | Waits as others do | Waits behind it |
| **In turn, and every fourth place by age** | Waits four times as long at most | Has three quarters |

Only transfers that have missed four blocks count, so without a backlog the order is as it was. A list by arrival would have cost every transfer two more links. The overdue are instead found by a walk of the lanes.

## The order of refusals

A node knows a transfer's age only within the minute, from its expiry. In `TestInALastingOverloadNobodyIsRefusedUntilItEnds` blocks carry five sixths of the load for 130 s, and clients ask every 5 s.

| Ranks as fresh again from | Refusals of transfers 115 s old or more | The oldest that was refused, of every tenth second, s |
|---|---|---|
| Never | 77 | 115 |
| 45 s | 0 | 105 |
| **40 s** | 0 | 100 |
| 30 s | 0 | 85 |

At 30 s the retries of a 25 s overload would crowd new payments from 5 s after its end. A rank above the fresh would bound the wait, but anyone could claim it with an odd lifetime.

## The backlog with memos: traced, and not mended

[outage-with-memos](../experiments/starve/outage-with-memos.toml) has half of the stake off for 50 s, on six nodes with links of 315 to 790 ms. On four shared cores it cleared in about 100 s, at 3,000 a second, with 40,000 to 55,000 calls a second.
At `56a29c6d`, with all the changes above and builds on the same cores, it took as long, and **`live` broke** for 103 transfers.
With merchants that were patched to ask half as often or less, the cores had time to spare. It then took 120 s and **broke `live`,** partly since they asked so seldom. Blocks carried no more, so the calls are not the whole cause.

A memo takes two places, so a mempool holds 100,000 of the 250,000. The nodes that stayed up are full of the first. The returners fill with what clients send again, and each side refuses the other's.
So each block is missing at nodes that the quorum needs. They ask all peers for equal shares, most of which lack them, and ask the holders only a round trip later. That takes 2.5 to 3.5 s for 4,000 transfers or 16,000.
The room counts that time against the block's size, and stays at 3,000 to 6,000 for tens of seconds. Backups make rivals meanwhile, which must be fetched too.

These are single runs. The virtual ones had 120,000 transfers and an outage of 20 s. All had the patched merchants.

| | Virtual: thousands carried in the first 20 s; gone after, s | Real, on full cores: thousands in 40 s |
|---|---|---|
| As it is | 34; 30 | About 55 |
| Wide windows | 23; 36 | 60 |
| Those, and answers unpaced | 28; 33 | |
| [The room allows for a round trip](../experiments/starve/asking.patch) after a stall | 31; 31 | 67 |
| That, and answers unpaced | 62; 27, with wide windows | 57 |
| The room allows a fixed 2 s | 53; 27 | |

**Wrong guesses.** We blamed the window of 256 KiB, and then the pace of answers. Neither gained anything. The allowance seems to help in virtual time, but showed nothing on real nodes, and rounds of 5 s come near the 8 s allowed for a gap. It was not kept.

### A second attempt

We asked whether the changes above, or the relay's rule for clogged links, had made this worse. And we tried [allowing two round trips](../experiments/starve/asking-twice.patch), up to 2 s, in the 32 rounds after a stall.

[drifted.patch](../experiments/starve/drifted.patch) makes [a shorter outage](../experiments/starve/short-outage-with-memos.toml) cheap in virtual time. It checks no signatures, has merchants keep their batches, and traces each question. Every run is listed.

| Virtual, 200,000 transfers | Seconds from the return until blocks had 100,000 | 190,000 |
|---|---|---|
| `196f6690`, before those changes | 40, 40 | 66, 74 |
| `c6af5546`, with them | 47, 39 | 79, 54 |
| The room allows one round trip | 42 | 64 |
| That, and peers that lacked the last block are not asked first | 34 | 55 |
| The room allows two | 30, 38 | 50, 56 |
| That, and those peers are not asked first | 32 | 48 |

Then the whole scenario ran on real nodes, with the lab's own merchants. Each ran once, on four cores of a busy machine, with no builds on them.

| Real, 250,000 transfers | p50; p99, s | Blocks had the backlog by | The longest gap in finality, s | `live` |
|---|---|---|---|---|
| `196f6690` | 102; 151 | About terminal+160 s | Not traced | Held, by under 5 s |
| `c6af5546` | 92; 137 | terminal+145 s | 6.2 | Held |
| The room allows two round trips | 96; 142 | terminal+150 s | **8.1** | Held |

**Those changes did no harm** that these runs show. **The allowance was not kept.** Again it gained only in virtual time. On real nodes its rounds were longer, and one of 13,150 transfers ended unfinalized.

**The margin is thin.** Finality returns at about terminal+68 s, and `live` allows 120 s more. But a merchant that has waited two minutes asks only every 30 s, so blocks have 90 s, and take about 80. The run that broke `live` shared its cores with builds, and seems to have taken just over 90.

**What stands in the way** on real nodes is not only the room. Merchants make 40,000 to 50,000 calls a second, which fill the four cores. And from about terminal+110 s blocks stop growing, with about half of the backlog left.
In one run a node's mempool then held under 15,000, and the rest was with merchants who had yet to be taken. The median transfer waited 35 s to be taken, and one in a hundred 110 s. We did not find out how much of that is the throttle's pace, and how much their pauses.
So the next steps are to trace that, and to let a mempool hold more memos. Having holders offer the next blocks' transfers to a peer that had to ask for the last is also untried.
