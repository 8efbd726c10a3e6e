# One throttle

**Problem.** A network that was short of processor time collapsed. 44 nodes on four cores, offered 1,000 transfers a second, carried under 200, and one round took 30 s.
Three limits on clients had grown up: a ceiling, an intake, and a lower ceiling for a strained node. The ceiling grew with the blocks, the other two went only by the node's own slowness,
and each node's floor of 16 a second added up to 51,200 among 3,200 nodes. The suggested fee was never limited, and after an overload new payments drew lots with its retries.

[Package throttle](../internal/execution/mempool/throttle/doc.go) replaces all three. It does not bound rounds: it has nodes take what blocks carry, and leaves a block's size to the proposer.

## Measured

44 real nodes with 1,500 validators and 2 million accounts, on AMD EPYC cores with AVX-512 IFMA, shared. For 45 s the nodes have too few cores, and for 15 of those a fifth of the stake is dead.
A node took 0.145 core before these changes, so the network needed 6.4. Each entry is one run: the transfers that became final in a second, of 1,000, and the longest round in seconds.

| Cores | Before | After, while the host withheld a tenth of the time | After, on a quiet host | Target |
|---|---|---|---|---|
| 4 | 94, 34.5 | 683, 10.9 | **935, 4.3** | 950 |
| 3 | 97, 14.0; 130, 30.0 | 479, 8.2 | **651, 11.5** | 650, 6 |
| 2 | 41, 18.0 | | **161, 9.0** | 250 |
| A quarter of the nodes share one with twelve busy loops | 255, 31.4 | 728, 15.0 | | 6 s |

**Most targets are missed.** Every promise held in the six later runs. They also have that day's other changes, to blocks' room, the state and the indexes.
The earlier runs were not in turn with them, and the host withheld as much from those on 4 and 3 cores and the quarter, so compare them with the middle column.
On the quiet host new payments had a p99 under 6 s again 1 s after the shortage on 4 cores, 11 s after it on 3, and over 20 s after it on 2.

Twelve nodes on two cores were offered 3,200 a second for 25 s, which is at least twice their most. Three networks of each program ran side by side, on a host that withheld up to a tenth.

| | Carried a second meanwhile | In the next 25 s | p99 of payments sent 32 s after it, s |
|---|---|---|---|
| `twice-the-most`, before | 794, 626, 646 | 875, 891, 806 | 36.0, 37.5, 39.6 |
| After | 737, 792, 632 | 1,652, 1,160, 1,243 | 21.3, 27.4, 26.4 |
| `twice-at-the-suggested-fee`, before | 904, 1,005, 528 | 1,107, 1,554, 1,624 | 16.2, 12.8, 24.1 |
| After | 1,323, 1,363, 909 | 1,504, 1,577, 1,776 | 6.4, 4.4, 6.8 |

Only the run of 4.4 s passed. On a quiet host the earlier program passed `twice-the-most` once, and the later has not run on one.

**A wrong guess.** We expected that taking fresh transfers first would end the wait after an overload, as it does in the mempool's test. On real nodes those sent just after it still waited about 25 s.
Merchants made over 13,000 calls a second, so a new payment may wait for its call to be answered until it no longer looks fresh. We did not examine that.

## What was tried

These runs had a first form of the throttle, three networks side by side. A stand-in limited blocks to 3 s of what they had carried. Runs of one form differ by about a fifth.

| | 4 cores | 3 cores | Calls a second, on 4 |
|---|---|---|---|
| Holding a refused call, with no limit on blocks | 169, 30.5 | | 3,400 |
| Holding it | 446, 8.6; 535, 16.6 | 235, 7.6 | 2,900; 2,400 |
| Refusing at once, with a `Retry-After` of up to 5 s; of up to 20 | 391, 12.1; 572, 7.6 | 242, 10.0 | 5,000; 3,900 |
| Holding, and the relay does not wait for blocks | 495, 7.1 | 268, 9.4 | 3,000 |
| Holding, with full beats 600 ms apart | 534, 8.6; 595, 10.1 with a longer backlog | 90, 13.9 | 2,200; 2,300 |

- **The first form leaked.** A node that had seen no block for 8 s took that for an outage, and lifted its limit. Starved nodes did so all the time, so 1,000 a second came in while the others allowed 100.
  Now a slow or limited node waits 30 s. With that, and no limit on blocks, one run carried 609. The price is that such a node can refuse for that long in a real cut.
- **Refusing at once costs calls,** since merchants turn to another node. When 70,000 were asking twelve nodes, they made 24,000 calls a second. So a node refuses only 20 a second at once, and delays the rest.
- **Having the relay wait for blocks showed no gain by itself.** It moves work and saves none. We kept it, since it can only shorten a block's wait.
- **The longer beat** showed most after the shortage, when 1,900 to 2,100 a second were cleared, against 1,200 to 1,700.
- **A slow node rushed.** Below 300 transfers a second it sent each client's at once, so the less a network carried, the more each transfer cost. Not measured by itself.
- **Huge pages** took 6 to 8 of a starved node's 92 thousandths of a core, since their first gathering fell in the shortage. An overloaded engine now puts it off.

These were settled in [a model](../internal/execution/mempool/throttle/model_test.go), or by argument:

| Idea | Why not |
|---|---|
| Limit the wait itself, whatever blocks hold | On lossy links rounds are slow at any size, and the load would be cut to nothing. So it takes full blocks, or a slow node |
| A fixed least share, of a 1,024th | 3,200 nodes then held 17 to 21 s of backlog. It now shrinks while too much arrives, which leaves up to 16 s. Small networks hold under 7 |
| One limit for all nodes, moved as in RCP | It needs some seconds to find how many they are, and adds an integrator to a loop that has one. Not built |
| Remember who was refused, to tell new payments from old | Retries go to other nodes. The expiry tells nearly as much, and needs no memory |
| Limit the suggested fee whenever bids above the minimum exceed what blocks carry | One peer's flood at a fixed fee then shut out those who outbid it. Only bids above the blocks' price count |

**It took an outage's backlog for an overload.** The audit failed once with 31 needless refusals, and its record was not kept. In two more runs, with the throttle's state logged each second, the backlog after the 42 s outage
stood at 0.83 to 0.97 of the limit while blocks carried five to ten times what arrived. A slower machine would cross it, and a late upgrader did, with its shadow chain's 150,000.
So a backlog that blocks will clear within a minute now starts no limit. The same logs had a node that was slow for one payload as blocks stopped, which would refuse from the 8th second of an outage to the 30th. That now takes two slow payloads.

## The relay's beat

`simulate transfers --block-every-ms 1000`, one seed. The p99 is until a transfer's block is whole, in ms.

| Full beats every | 400 nodes at 1,000 a second | 44 at 1,000 | 400 at 104 |
|---|---|---|---|
| 100 ms | 107 messages a second, p99 2,280 | 215, 2,610 | 106, 2,000 |
| 150 ms | **82, 2,415** | **166, 2,690** | 81, 2,020 |
| 200 ms | 71, 2,590 | | |

A busy node takes 150. An idle one stays at 100: it has time to spare, and on short links a beat is a tenth of the wait. Rushing a third as often saved only 3 messages a second.

## The mempool's tables

Two fifths of the mempool's time went on Go's maps, with cold caches. [Flat tables](../internal/execution/mempool/table.go), whose misses overlap, took `BenchmarkARelayedTransfersStay` from 7.4, 8.6 and 11.1 µs to 7.5, 7.1 and 6.5, in turn on a very busy machine. A first form had 3.7 and 5.0 against 7.9 and 7.1.
That form doubled, and took more memory than the pool counts, so tables now grow by half. The pool still allocates a few slices and two maps for each batch.

## What stands in the way

On four cores a node has 91 thousandths of one. In a profile of the shortage, about 35 went on work that no throttle touches: votes, sockets, handshakes with nodes that return, and the runtime.
Clients' calls took 14, nearly all in net/http and the kernel. So three cores leave little for transfers, and two leave almost nothing.
The longest rounds were not traced. In a deep overload the limit appears to be the calls of those who were refused: 13,000 a second, at about 100 µs each, are most of two cores.
