# Past the most

## The problem

[Six nodes of one core](../experiments/follower/one-core.toml) carried 10,000 transfers a second until a fifth of the stake was killed, and then collapsed for good.
We sampled their metrics every 2 s, profiled them, and logged the size and the time of each block.

The machine was an Intel Xeon with IFMA, and **other work took up to half of the nodes' cores,** differently in each run. So only figures from within one network compare well.

## What gets dearer in a backlog

| Loop | Evidence | Change |
|---|---|---|
| Blocks and waiting calls fill the heap to its ceiling, which left 20 MB between collections | Five collections a second, and 79 of a node's 232 µs for each answer | The ceiling gives way for a second's garbage, as far as 390 MB |
| A late builder stopped at 512 transfers, with 50,000 waiting. Its time had gone on the parent, and on passing over the parent's transfers | Four to six blocks of under 1,000 in a run. Each cost a round of 2 s, and could shrink the next block's room | It takes half as many as the parent had, before it heeds the time |
| A full block left memory before it became final. Proofs then needed two blocks undone and sealed again, in the chain's turn | 7% of all allocation. A node that lagged did it again and again, and one payload waited 5 s | The two blocks under the tip stay |
| It had left the archive's cache too, and was read and decoded again for its callers | 7% of allocation | The cache holds four full blocks, not two |
| Beside a slow block a batch got no turn in its second, and came back as 100 calls | 15 refused batches a second, and 4 s later 3,900 single calls a second | A batch that asks to wait has 3 s |
| After 3 s without finality every call was let go. A dead proposer is enough for that | From the code: the kill left gaps of 3 to 11 s between blocks | A node for which 2,048 transfers wait allows 8 s |

The first was measured by itself, in one network and one run, with the second ceiling at 430 MB:

| | Before | The ceiling alone | The first four changes |
|---|---|---|---|
| The collector, µs for each answer | 74, 72 | 21 | 28, 24 |
| The whole node | 213, 225 | 170 | 196, 141 |
| The engine after 60 s, MB | 448, 428 | 461 | 481, 489 |

The others were not measured by themselves. All but the cache have a test that fails without them.

Whole networks, with the transfers that blocks carried in a second from the kill until the load ended:

| Program | Carried | The nodes' cores |
|---|---|---|
| Before | 4,474 | Shared |
| The ceiling | 5,884 | Shared |
| And the builder | 5,544 | Shared |
| And the two blocks, and the cache | 5,033 | Shared with more |
| All six | 5,899 | Shared |
| All six | 9,567 | Four of six were nearly free |

Only the last got through the kill, with waits near 4 s. **It began to collapse 20 s later,** as the killed node returned. No run of the earlier program had such cores.

**The second ceiling is a trade against the node's 600 MB.** The runs above had 430. [surge-4](../scenarios/scale/surge-4.toml), on eight shared cores, set it. Each row is one run, and all miss its p99 of 6 s:

| | p99, s | Those who pay more, and those who come after | Posts for a transfer | Largest node, MB |
|---|---|---|---|---|
| Before | 49.2 | Both missed their limits | 3.05 | 560 |
| All six, with 420 | 23.8 | Both met | 1.84 | **622** |
| All six, with 390, on far busier cores | 44.2 | The first missed, at 10.8 s against 15.1 | 2.79 | 594 |

## The loop that is left

The lab's merchants hold 10,000 calls open at most, and 500 more for each load. A batch that finds no place is sent with no wait, and each of its transfers then polls by itself, and takes a place when one is free.
So once the places are full, every new batch falls apart, and they stay full. In every collapse the nodes' long polls added up to about 11,000.
A killed node's 6,000 transfers, with the 3,500 single calls that are always open, nearly fill them.

Single calls at 10,000 a second would cost each of these nodes about 0.4 core more, by arithmetic, and it has not got that. The libraries send a batch again as a batch, so they do not fall into this.
A proxy with a limit on its connections might. We left the lab as it is.

## What failed, and wrong guesses

- **That the collector was the whole loop.** With it down by two thirds, the network collapsed all the same.
- **Blocks of 32,768 on the smallest machine.** 16,384 in a round of 1.5 s is only 10,900 a second, which leaves nothing to clear a backlog with. But on shared cores the larger blocks only made longer rounds, and the collapse came sooner. It was one run, and is worth another on free cores.
- **Keeping the blocks under the tip at first cost proofs.** Recalling the finalized block had also made it the newest in memory, so it outlasted two more full blocks. That needs [its state to be kept apart](../internal/execution/chain/seal.go).

## After an overload

[twice-the-most](../scenarios/scale/twice-the-most.toml) is no longer twice the most. With the first four changes, on two cores, its nodes carried about 2,300 of its 3,200 a second, and the backlog was gone 13 s after it ended.
On one core they carried about 600, and 50,000 transfers were still open 45 s after it. Each was one run, and the earlier program was not played.
That profile was flat. Of a node's 79 thousandths of a core, clients' calls took 22, consensus 17, and the scheduler and the collector 10. We changed nothing for it.
