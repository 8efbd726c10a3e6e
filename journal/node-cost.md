# What a node costs

**Problem.** A node may take 0.10 core at 104 transfers/s, 0.25 at 1,000/s, and 600 MB. On a quiet machine the
baseline missed both CPU limits. Under a backlog, proposers missed their slots.

[Without IFMA](#without-ifma) has the latest figures. The first round comes first, and then [the second](#the-second-round).

## Result

A quiet 32-core machine; 16 nodes with one validator each, 2 GB of state and two cores for each process; new, skewed
traffic each time, with every answer checked. The two rates ran side by side, and the commits took turns. Each figure
is one run's median node, both processes, over the 55 s after the terminal block and the few before it.

| | Baseline, `718f561` | After, `aad852c` | Must | Aim |
|---|---|---|---|---|
| Cores at 104/s | 0.130, 0.118, 0.114 | 0.080, 0.083, 0.077 | 0.10 | 0.05, missed |
| Cores at 1,000/s | 0.307, 0.279, 0.268 | 0.197, 0.204, 0.193 | 0.25 | 0.125, missed |
| Peak MB at 104/s | 327, 325, 322 | 315, 317, 314 | 600 | 400 |
| Peak MB at 1,000/s | 469, 470, 481 | 435, 434, 430 | 600 | 400, missed |
| p99 wait at 104/s, s | 4.64, 4.67, 4.66 | 4.54, 4.58, 4.57 | | |
| p99 wait at 1,000/s, s | 4.86, 4.73, 4.74 | 4.67, 4.61, 4.61 | | |

The second column holds every change between the two commits, not only those below. The runs are short: they say
nothing of compactions after hours, and at 104/s the caches were still filling. Both processes map the same 45 MB of
program, so the memory counts it twice.

The rest ran once each on that machine, with 1,500 validators:

| Command | Outcome |
|---|---|
| `bench backlog` | 124,165 waiting transfers were final on all 10 nodes **18.0 s** after the miners resumed, the handoff included. 663 MB, at most 705 |
| `rehearse scenarios/scale/ten-reads.toml` | p99 4.66 s, against 4.61 to 4.67 above with 0.2 reads. 0.35 core on 12 nodes |
| `rehearse scenarios/scale/overload.toml` | 37,317 `busy` answers, no slot missed, no silence above 4.3 s, every promise kept. **724 MB, at most 750, so the scenario fails its 600** |

On a machine with several times more runnable threads than cores, the backlog took 24 s once, and 67 to 112 s in
four runs that were void because the load itself fell behind. Two of those tried ideas from the last table.

## What helped

The shares come from profiles of real engines on a crowded machine, so they rank the costs better than they size them.

**The runtime's monitor thread.** Profiles explained 0.11 of the 0.16 core that the kernel charged. Counting by thread
found half the rest: Go's monitor, which no profile samples, woke 880 times a second in an engine at 104/s. It polls
after every wake-up, and a node is woken by every message. We gave nodes of one running network different timer slacks:

| Slack | The monitor's cores, engine + consensus | The node's cores |
|---|---|---|
| 50 µs, the kernel's default | 0.018 + 0.008 | 0.132 |
| 300 µs | 0.012 + 0.006 | 0.121 |
| **1 ms** | 0.009 + 0.004 | 0.115 |

The price is that a core which is blocked on the disk is handed to other work up to 2 ms later. That was not measured
on a slow disk.

**A cache of leaves.** Scanning Pebble for leaves took 14% of an engine at 1,000/s, mostly for accounts that it had just
read. Leaves are now kept with their hashes, so nothing need invalidate them, and the share fell to 5%. Their 25 MB
replaced 48 MB of block cache. It does little for `bench import`, whose payers seldom repeat.

**A fixed allowance of garbage.** The heap used to double what was live, most of which is the state's tree. It now grows
by 48 MB, or a quarter. The collector's share rose from 4.5% to 9%; fewer copies in the relay pay for some of that.

**Smaller payloads from slow builders, and turns for clients' calls.** Eight proposals failed on timeouts in the first
backlog run. A builder now stops filling after 300 ms, though never below 4,096 transfers. Only two calls for each core
work at once, and beyond 2,048 waiting the node says `busy`. The next run lost no proposal, but the machine was less
crowded too, so that does not prove either change. A later crowded run lost five first payloads, which have half the time.

## What is left

At 1,000/s on 12 nodes, an engine's samples were: clients' calls 30%, which shrinks as nodes are added; relayed
signatures 15%; executing and committing 15%; the collector 9%. At 104/s the largest costs are waking for about 110
messages a second each way, and first reads of accounts. Fewer messages would lengthen the wait.

**Memory under a backlog is bounded, but above 600 MB.** At its peak an engine had 220 MB live: trees 63, the pool about
50, leaves 28, decoded blocks 19, and buffers. Pebble may take 112 MB more, and a held call about 40 kB, of which one
client may open 10,000. Consensus rose from 60 to 145 MB, since gossipsub copies a 2.8 MB block for each peer.
That turned out to be [only part of the cause](short-blocks.md#memory).

## What did not help

| Idea | Seen | So |
|---|---|---|
| Blocks of half the size | 603 MB (at most 634) against 688 (722); one crowded run each | Still over, and it would halve capacity |
| Write buffers of 16 MB, not 32 | `bench import` took 178 µs against 164, side by side | Not taken, though it should save 32 MB (arithmetic) |
| `GOMEMLIMIT=300MiB` | 555 MB against 624, but both runs were void and their backlogs differed (86,000 and 107,000) | Undecided. A limit near what is live would take the CPU that votes need |

## Wrong guesses

- Nodes seemed to go down under a backlog. It was the lab, whose merchants had used up its open files, so that 371,470
  calls failed; even its reads of `/proc` did. Its calls to each node are now bounded.
- A burst cannot make a backlog of 120,000, since blocks carry it away as it comes. The benchmark stops the miners just
  short of the threshold instead.

## The second round

**Problem.** Overload took 724 MB, and the limits that bounded it allowed far more: 18,000 connections at 40 kB each.
On a slower Xeon both CPU musts were missed.

16 nodes with one validator each, on 2 GB; the mean node over 36 s after the handoff, from the kernel's counters. Old and new
took turns, with the other rate beside them. *After* is about `4de1d6f`, so it includes the new state, relay and short blocks, which account for most of the memory.

| | Before, `e94eb56` | After | Must | Aim |
|---|---|---|---|---|
| Cores at 104/s, EPYC | 0.087, 0.092, 0.090 | 0.066, 0.073, 0.072 | 0.10 | 0.05, missed |
| The same, Xeon | 0.125, 0.123, 0.124 | 0.090, 0.089, 0.094 | | |
| Cores at 1,000/s, EPYC | 0.209, 0.229, 0.225 | 0.173, 0.181, 0.185 | 0.25 | 0.125, missed |
| The same, Xeon | 0.284, 0.284, 0.300 | 0.236, 0.227, 0.232 | | |
| Peak MB at 104/s, EPYC | 305, 305, 304 | 137, 136, 136 | 600 | 400 |
| Peak MB at 1,000/s, EPYC | 420, 415, 413 | 203, 205, 204 | 600 | 400 |
| p99 wait at 104/s, s, EPYC | 5.97, 4.59, 4.61 | 4.58, 4.63, 4.60 | | |
| The same, Xeon | 4.61, 4.62, 4.61 | 4.70, 4.68, 4.63 | | |
| p99 wait at 1,000/s, s, EPYC | 4.74, 4.87, 4.81 | 4.82, 4.84, 4.86 | | |
| The same, Xeon | 5.03, 4.88, 4.94 | 4.93, 4.87, 4.92 | | |

On eight EPYC cores, which the lab shared with the nodes:

| | Largest node, MB | Outcome |
|---|---|---|
| `overload.toml`, before the new state | 650, 662 | Failed; void too, as the load fell behind |
| With it | 392, 370 | One passed. The other was void, as the lab sent 2,846 of its burst late. In both no slot was missed, and no silence was above 4.8 s |
| `bench backlog` | 360, 322 | Cleared in 20.4 and 20.3 s. The baseline took 29.9 s there, and 658 MB |
| Overload on four nodes, and [a hostile crowd](../experiments/crowd/main.go) at one | 467 | Passed. The crowd held 14,096 waits and about 1,000 connections |

On 32 cores, where the lab keeps up, old and new (`2eb9cf2`) took turns at `overload.toml`. The largest node took 748, 763 and 804 MB, and failed; then 372, 376 and 383, and passed.
The p99 waits were 13.4, 13.8 and 17.4 s against 12.7, 12.7 and 13.5.

**Waking up.** Counting by thread, Go's scheduler and its monitor were a quarter of an engine at 104/s, and two fifths of the consensus process.
We gave four nodes of one network each setting, on the Xeon:

| Cores, engine + consensus | Two cores | One core |
|---|---|---|
| Timer slack 1 ms | 0.094 + 0.039 | 0.081 + 0.033 |
| 5 ms | 0.083 + 0.034 | 0.071 + 0.028 |

So the slack is now 4 ms, and a process that has used under 0.2 core for ten seconds runs on one, until the first second that it uses more.
The Xeon's wait at 104/s is about 0.08 s longer, and we did not separate this from the other changes.

**Held calls leave net/http.** It keeps two goroutines and two buffers for each. A call that must wait now keeps only its socket, 0.8 kB,
and one goroutine answers them all and hands the connections back. What net/http still serves is limited to 1,024 connections, and a newcomer
displaces an idle one or a hoarder's. A request may have 128 lines, since 12 kB of short headers make a map of 300 kB (arithmetic).

**The pool holds no pointers.** In a backlog the collector took 27% of an engine. Transfers now lie in slabs that it need not scan, at 280 bytes where they took 418.

**The budget** is [below](#the-budget). Clients alone cannot break it; someone who also pays for the dearest transfers can, by arithmetic.

**What failed.** To make that sum fit we tried 150,000 waiting transfers and 768 connections (`a99777f`). Overload then took 169 s to drain, not about 95,
and broke `live`. With the pool restored it took about 120 s, and with 1,024 connections too it was as before. We did not find why 768 is so much
worse. The lab keeps about 750 connections to each node there, so a proxy that keeps over a thousand may meet the same; it should raise `api.connections_max`.
Reading the code afterwards, we saw that a connection with no place was closed without a word, which a client takes for a dead node. It is now told `busy`.
Whether that was the cause we have not tested. The budget that replaced the limit [closes connections too](bugs/known-U6-more-calls-than-connections.md).

**What we left.** The HTTP path is about 13% of an engine at 1,000/s, and flat: the signature is 2, JSON 1, and the rest mostly system calls. BLS is under 0.01 core.
Neither would bring the aims within reach, which need fewer messages.

## Without IFMA

**Problem.** In `peak` a node took 0.17 to 0.18 core on processors without AVX-512 IFMA, and should take 0.11. These changes take off about a fifth, **which does not reach that.**

**Method.** `peak`, cut to 38 or 48 s after the handoff and without legacy nodes, with IFMA turned off. The machine was busy, and like programs took from 120 to 220 thousandths of a core in different runs.
So each run gave different programs to the 16 nodes of one network, four to six each. Figures are the kernel's count over 20 s, in thousandths of a core, and compare only within a row. Equal engines differ by up to a tenth.

| Change, by itself | Engine | Consensus | Kept |
|---|---|---|---|
| [Signatures with AVX2](vector-signatures.md#with-avx2) | 21 → 12 µs each, in a benchmark | | Yes |
| No reading ahead from warm files | 96 → 90 | | Yes |
| Leaves cached for 20 s and bands for 60, not 4 and 10 | 106 → 101 | | Yes |
| Huge pages for all of Go's heap | 96 → 91; 106 → 96 | 32 → 30; 38 → 36 | No |
| Huge pages gathered afterwards, every 5 s | 160 → 152 | 58 → 57 | Yes, every 20 s |
| The same, for at most 50 ms at a time | 115 → 117 | 42 → 42 | No: it gathered a quarter of the memory |
| One core up to 0.45 of it, not 0.2 | 152 → 143 | 57 → 56 | Yes, at 0.4 |
| Up to 0.6, in a run whose engines were further below 0.2 | 96 → 98 | 32 → 31 | |
| Twice the garbage | 106 → 105 | 38 → 39 | No |
| Looking for new settings, keys and network files once a second | 131 → 130 | 56 → 54 | No |
| **All that were kept** | **195 → 143; 168 → 131** | **60 → 56; 57 → 56** | |

Only the second of those last runs had the constants as they were kept. Two other runs were void, since other work took their cores.

**Reading ahead** found and hashed each account twice: once on admission, and once from the cache, which is not believed. It pays only if it spares a wait for the disk, so it now begins when one read in a hundred is slow.
A block on warm files does those reads itself, at about 4 µs a transfer by the profile. Larger machines still always read ahead, since their limit is the path from block to block. The mempool still reads each payer whose funds it does not remember.

**Huge pages** were [turned down](down-the-profile.md) because a fault may wait while the kernel compacts memory. `MADV_COLLAPSE` from one goroutine leaves that wait to it alone, and `mincore` keeps it to memory that is in use.
While the heap grows the gathering itself takes 2 to 6, which the table includes. The program's text was in huge pages already.
At first every round filled gaps of up to an eighth, and so took back what Go had just returned. A heap that shrank from 400 MB to 172 in steps of 3% stayed at 406 MB resident, and without gathering fell to 181.
Never filling a gap left about a third less of an engine in huge pages, and nearly none of the consensus process. So each place has its gaps filled once.

**What is left,** from `perf` with the kernel included, in the run that took 143 and 56. The floors are those of [waking-less.md](waking-less.md) and down-the-profile.md, for warm caches, with signatures at their cost in a loop.

| | Seen | Floor |
|---|---|---|
| Scheduling, the monitor thread, and switches that no sample shows | 45 | 2 |
| Clients' calls, with their lone signatures; this shrinks as nodes are added | 21 | 5 |
| The mempool, commits, indexes and Pebble | 21 | 3 |
| Reading and hashing the state | 18 | 7 |
| Relayed signatures | 16 | 12 |
| The relay and its sockets | 16 | 3 |
| BLS | 13 | 7 |
| The rest of the consensus process | 30 | 3 |
| Garbage, gathering pages, and the rest of the engine | 19 | 1 |

So the floor is about 0.04 core. BLS was left alone: a block's signatures already share one check, and remembering hashes to the curve would save under 1.
No single cost is left that a local change would remove. What remains to try is fewer wake-ups, which lengthen the wait, and one process in place of two.

## The budget

A node may take 600 MB, both processes together. This is the sum as it stood when version 4 was made.

| Measured, on 2 GB of state | MB, the largest node |
|---|---|
| `scenarios/scale/overload.toml` on four nodes, with [15,500 hostile clients](../experiments/crowd/main.go) at one, and a million accounts | 530 |
| `overload.toml` itself; `surge-4.toml`, on four million accounts | 457; 456 to 510 |
| `surge.toml`, on four million accounts | 580 |

Each row is a limit in the code, at the default settings. The sizes are arithmetic, except where marked. *Plain* is
a full mempool and full blocks of transfers without memos, from 40,000 payers, beside the most that clients can hold.
In *dearest* every transfer also has a payer of its own, those in blocks have the longest memo, and the disk is behind with every flush.

| | Bounded by | Plain, MB | Dearest, MB |
|---|---|---|---|
| **Engine, Go's heap** | | | |
| Waiting transfers, the index of the mempool's log, and its store's buffers | `engine.pool_transfers`: 200,000, at up to 345 bytes; one with a memo takes 510, and counts twice. A client's takes 140 to 330 more in the index, for which up to half of the places are given up (measured). Here all are this node's clients' | 87 | 96 |
| Ids lately included or expired, payers' funds, the outbox | Two generations of each; one block | 18 | 18 |
| Decoded blocks, at 3.1 to 5.8 MB | Two cached, three with their states, two of candidates, two in a call | 28 | 52 |
| Outcome trees and recent ids; the replay filters | Eight blocks; 3 bytes for each included transfer until five minutes after its expiry, here at 1,000 a second | 22 | 28 |
| The runs' tables and filters | Two tables of 131,072 entries, or four if the disk is behind; under 1.3 MB a file | 15 | 25 |
| The state's tree, indexes, unflushed rows and recent differences | Constants of package `state` | 45 | 69 |
| The state's caches | 52 MB of buckets, and 6 of balances | 58 | 58 |
| Transfers that gossip keeps for its peers | 32,768 | 11 | 16 |
| Clients' connections, long polls and unread answers | `api.memory_mb`, less the first row, down to a third. A long poll takes 23 to 28 kB (measured). Calls that are being told `busy` may take about 4 MB more | 36 | 36 |
| Long answers being made | Four turns, each with a block and its JSON | 33 | 44 |
| Garbage and the runtime's own | `tuning.EngineBudget` | 47 | 36 |
| **Engine, the rest** | | | |
| Pebble | `engine.cache_mb`, and two or three write buffers of 16 MB | 48 | 64 |
| The program (measured) | | 40 | 40 |
| **Consensus** | Clients cannot reach it. Measured with full blocks, and scaled for memos; 40 is the program again | 90 | 135 |
| **Sum of the two resident sizes** | | **578** | **717** |

So the plain case is within 600 MB, and the dearest is not. Hostile clients have taken a node to 679 MB. Of both, 40 are the program counted twice. When the mempool is empty, clients may take
105 MB, and the sum is no higher. They always keep a third of that, so an operator who raises `engine.pool_transfers` needs that much more memory. The dearest column has not been run, since the lab's transfers have
no memos. The rows of blocks are for 16,384 transfers: one of 65,536 takes four times as much.
At 10,000 a second, transfers that all live for an hour make the filters 80 to 110 MB.

**The mempool's log can hold more than the mempool:** 800,000 transfers that no block has, 100,000 that are mined, and at most 1.2 million in all.
The first takes an outage or a flood of bids that no block takes, and is another 60 to 210 MB. Further mined transfers are only on disk, at 230 bytes each.

**What peers have sent and a process has not yet handled** is next to nothing unless they are hostile. It is then at most 25 MB in each process for all
callers, and as much for all the hosts that it dialled, whatever frames it came in. Those 100 MB come on top of either column.
An idle node whose processes were each sent one-byte frames on 96 connections took 174 MB. One of three nodes of `overload.toml` took 571 MB under that attack, and the others 530 at most.

**Catching up** holds eight answers of blocks at once, or fifteen for the hour before a snapshot. An answer ends with the block that brings it to 8,192 transfers.

Not counted: the kernel's buffers for sockets and files; connections themselves; and what is queued for peers, or is gossip that waits to be judged.
Those are bounded for each peer, but their sum over hostile peers is not within this budget.
