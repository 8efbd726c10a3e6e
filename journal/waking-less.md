# Waking less, and what the relay can carry

**Problem.** At 1,000 transfers a second a node took 0.19 core, and should take 0.11. Its relay stopped near 23,000 a second,
the busiest of 3,200 nodes would upload 92 Mbit/s at 10,000, and its own transfers waited for a beat even when it was idle.

**The first of these is not met.** These changes take a tenth or so off. The others are met, except for uploads just after a large fault.

## Where a node's time goes

`perf` on the 16 nodes of `peak`, with 200 MB of state, kernel included. Figures are thousandths of a core. The floors are estimates, for warm caches.

| | Seen | Floor |
|---|---|---|
| Engine: about 190 messages a second each way, through yamux, Noise and the kernel | 18 | 2 |
| The router, with about nine looks in a table for each transfer | 11 | 1 |
| The scheduler and its monitor thread, for 300 wake-ups a second | 16 | 1 |
| Garbage | 5 | 1 |
| The mempool; state and commits; HTTP; the rest | 15; 37; 28; 6 | 13 |
| Consensus: BLS | 14 | 9 |
| Its messages, about 110 a second each way; its scheduler | 14; 9 | 2 |
| Its calls to the engine, its store and the rest | 17 | 2 |
| **Sum** | **190** | **31** |

Nothing stands out, since nearly all work is done on cold caches. To wake an idle process costs 60 to 100 µs, and the same router that takes 11 µs
for a transfer here takes under 5 at 35,000 a second, sockets included. So the remedy is to do more at each waking.

## What changed

Old and new nodes shared one network, seven of each, so that both met the same noise. Changes were measured in these two groups, and not one by one.

| Group | Engine | Consensus | Switches of thread a second |
|---|---|---|---|
| One beat for all links, held reads, raw system calls, slabs | 118 → 105 | 44 → 43 | 789 → 510, and 380 → 276 |
| Those, and less garbage, fewer certificates and one Miller loop, with other changes to the engine; on a busier machine | 151 → 124 | 52 → 48 | 973 → 477, and 362 → 264 |

Whole networks of 16, an hour apart and once each, took 0.191 core a node before, and **0.141** at `4af7af25`, which also has the changes to the mempool, the state and HTTP. Memory rose from 244 to 317 MB.

A new node in such a network still receives the old nodes' messages. By the profiles, the first group took the router's receiving from 7.5 to about 3.3,
and the scheduler from 16 to 10. Garbage fell from 4.7 to 2.3. One Miller loop took a check from 1,090 to 940 µs, at the best of 30.

- **One beat.** Links used to take turns on a beat of 50 ms, each at every second. Serving all at every 100 ms delays a forward no more, and doubles the batches.
  A coming proposer now says when it proposes even in a small network, so that about three links are hastened, where nine were.
- **Held reads.** A busy engine raises `SO_RCVLOWAT`, so the kernel wakes nobody, and reads at its beat. It does so only after the handoff, since a mined block must not wait.
- **Raw system calls** spare a wake-up of Go's monitor thread, and are safe on sockets that never block.
- **Rushing.** A node with under 16 own and low-hop transfers a second beats at once for each. On 400 simulated nodes at 104 a second the p99 to a pool fell from 970 to 910 ms, for 102 messages a second and not 84.
  At 400 a second it rose from 970 to 1,025, and the p99 to a block from 2,485 to 2,510.

We did not build these: a longer timer slack for the monitor alone, which its threads would inherit; putting the whole process to sleep for 20 ms at a time, which
would delay every call between the two processes; and a multiplexer of our own. None would help a machine whose cores are full, where batches form by themselves.

## 35,000 a second

Three real hosts, on links of 600 to 800 ms, with a mempool that costs nothing. The load jumped from nothing, and lasted 15 s.

| A second | First window | p99 to a pool, ms, at the worst host | Lost |
|---|---|---|---|
| 35,000 | 4 MiB | 3,900 | 0.4% at two hosts |
| 35,000 | 16 MiB | 895 | None |
| 60,000 | 16 MiB | 1,200 | None |
| 10,000 | 4 MiB | 970 | None |

We expected yamux to widen 4 MiB in a round trip or two. It never caught up: it returns credit only once half a window is read, and by our reading of its code it loses that half whenever it doubles.
So the first window follows the machine's scale. A window is only a promise, and what is unread has its own budget. Yamux has no window for one stream alone, so every stream has it.

## Even uploads

Simulated at 300 or 400 a second, and scaled to 10,000, framing included. A fault strikes as measuring starts.

| | Busiest upload, Mbit/s | p99 to a pool, ms |
|---|---|---|
| 400 nodes with no budget; with 30% dead | 76; 105 | 1,015; 1,725 |
| A budget of 3.2 copies; with one origin | 47; 105 | 1,355; 3,310 |
| 4 copies, and stripes; with five origins; with one | 52; 55; 57 | 1,215; 1,290; 1,450 |
| The same in the 4 s after 30% die; withhold | 72; 74 | 2,015; 1,950 |
| 3,200 nodes; with five origins | **53; 54** | 1,295; 1,360 |
| The same in the 6 s after 30% die | **66** | 2,135 |

The budget costs 200 to 300 ms, since the quickest paths are the ones that it closes. So it binds only above 24 Mbit/s.
Over the 14 s after the fault 3,200 nodes gave 61. A budget of 3.5 copies gave 60 in the first six, but a p99 of 2,870 ms, and four transfers missed a pool.
The first seconds are overstated by up to a tenth, since dead nodes' transfers are still on their way but no longer counted.
One origin needed stripes: with a single tree, to shed a route is to drop a peer. A limit on answers to pulls changed nothing, and was taken out.
