# Nine ways for a transfer to reach a block

**The problem.** A review counted nine mechanisms that bring a transfer to a block, or a block's transfers to a node. Each had been added for a
measured reason, and none had been measured beside the rest. We switched each off in turn, with [a patch](../experiments/ablation/switches.patch) to `796f5de`.

The runs are `trial-400` cut to 200 nodes on eight machines, one run a row. A p99 there moves by 0.4 s with whether a killed node was due to propose, so the
column to read is *to the votes*: for the median block, the time from the sending of its oldest transfers until two thirds have voted. The six rows in which it should
not have moved lie between 2,270 and 2,370 ms.

| Switched off | To the votes, ms | p99 at 104/s; 1,000/s | KB/s in at the peak | Verdict |
|---|---|---|---|---|
| Nothing, on two sets of machines | 2,326; 2,360 | 3.32, 3.18; 4.11, 4.23 s | 528, 536 | |
| 1. Pruning the tree, so that all eight upstream peers push | 2,290 | 3.15; 3.99 s | **1,432** | Kept, for the bytes |
| 2. Pushing low-hop transfers to coming proposers | **2,519** | 3.49; 4.22 s | 524 | Kept: 180 ms |
| 3. Asking around before a proposal, and with it 2 | **2,487** | 3.45; 3.85 s | 521 | Kept, since 2 needs it, and a small network gains 0.3 s |
| 4. Sending a new peer the mempool | 2,267 | 3.20; 3.78 s | 517 | See below |
| 5. Offering again what stays out of blocks | 2,293 | 3.19; 4.20 s | 534 | See below |
| 6. Handing over what has just arrived, before a build or a reconstruction | 2,402 | 3.32; 4.57 s | 542 | Kept. It is worth about 70 ms, which is near the noise, for 25 lines |
| 7. Sending blocks of up to 128 transfers whole | 2,366 | 3.27; 4.96 s | 536 | Kept. At 104/s it costs 120 KB/s, but saves a tenth of the CPU; and after a stall mempools differ |
| 8. Asking peers for what a compact block lacks | 2,337 | 3.25; 4.33 s | 542 | See below |

Prefilling a compact block with its newest transfers [had been deleted already](peak-with-turns.md#what-was-deleted-and-what-was-not). The ninth, fetching a block whole, cannot be
switched off: a proposer can name transfers that it never relayed.

## Those that are there for faults
Numbers 4, 5 and 8 should do nothing while all is well, so they were also switched off in two scenarios of 24 nodes. One run each, and the waits include a minute's cut.

| Switched off | `blackout`: median wait, s | `split`: median wait, s | `split`: handoff gap, s |
|---|---|---|---|
| Nothing | 15.5 | 15.3 | 75 |
| 4. The copy for a new peer | 16.9 | 11.5 | 71 |
| 5. Offering again | 21.4 | 14.3 | 74 |
| 8. Asking for what is missing | 16.6 | **28.1** | **88** |

Number 8 pays when mempools differ. Numbers 4 and 5 cover for each other, and only 5 helps when no connection was lost.

## What was deleted
Number 4 went, in `afc3905`: no run was slower without it beyond the noise, and 5 covers for it. So eight ways are left. A legacy node still sends a new peer
its clients' recent transfers, because it may have mined them into shadow blocks, and then no mempool holds them to be offered again.
