# Earlier runs on many machines

These are from before blocks were paced. [Performance](../docs/performance.md#on-many-machines) has the latest.

The worst day, `switch-day-400`, last ran at `f31bfd72`, on 400 nodes and 16 machines with a real round trip of 420 to 460 ms. It has 1,000 transfers a second, rival terminal blocks,
strangers and a fifth of the stake killed. The whole load was carried, with a p99 wait of **5.84 s**. **The run failed all the same:** a returning node on the old rules took over 30 s
to catch up, and refused transfers meanwhile. Every transfer had its outcome. [The journal](four-hundred-nodes.md) has that run, and [the table](#the-runs) has earlier ones.

**The last run at full size failed.** That was `8cc7da15`, on 3,200 nodes and 128 machines, at 1,000 transfers a second. When 170 nodes came back from a power cut, the machines' processors
filled, and the network carried 387 a second until the load fell to an ordinary day's. No final block was undone and nothing was paid twice, but over 1% of the transfers expired.

The figures for 3,200 nodes below are from before [turns](turns.md), when a block came every 2 s.

On 3,200 nodes and 128 machines, **every promise held, and the p99 wait through the handoff was 5.65 s**
(the limit is 20, the target 6). **At the 1,000/s peak it was 6.09 s**, which misses the target by a tenth of a second; for 20 s of that peak
a tenth of the stake was dead. That is one run: [the report, with plots](../docs/runs/full-scale.html).

It was [`scenarios/full-scale.toml`](../scenarios/full-scale.toml), unchanged: 1,500 validators on 1,500 nodes, 256 nodes
on the old rules, 2 GB of state each, and peers found by discovery from four boot nodes each. All three failures of scale
were present: 3 terminal blocks at once, 305 shadow blocks, and 160 engines that returned up to 287 blocks behind in the middle of the switch.

| A node, median / busiest | Cores | MB | KB/s in | KB/s out | Messages/s in |
|---|---|---|---|---|---|
| At 104/s | 0.055 / 0.104 | 196 / 241 | 102 / 165 | 102 / 216 | 99 / 266 |
| At 1,004/s | 0.134 / 0.190 | 241 / 283 | 496 / 660 | 487 / 1,232 | 101 / 341 |

## The runs

One run a row, in order. Waits are over the 120 s after the terminal block. "Peak" is the p99 of the 900/s that are added
later, and includes 20 s with a tenth of the stake killed. Cores and memory are the median and the greatest node's, both
processes; cores are averaged over the whole run, and memory is its highest.

| Run | Commit | Nodes / machines | Verdict | Wait p50 / p99, s | Peak p99, s | Gap, s | Terminal / shadow | Catch-up | Gossip p5 / p50 / p95, ms | Cores | MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| scale-64 | `97c4d80` | 64 / 8 | **no record** | | | | | | | | |
| [scale-400](../docs/runs/scale-400.json) | `e8dbacc` | 400 / 32 | pass | 3.9 / 5.4 | 7.1 | 1.8 | 3 / 253 | 268 in 10 s | 225 / 475 / 925 | 0.08 / 0.15 | 498 / 554 |
| [two-levels-400](../docs/runs/two-levels-400.json) | `f02d8b3` | 400 / 32 | pass | 4.6 / 14.9 | | 3.8 | 1 / 13 | 12 in 5 s | 275 / 675 / 825 | 0.06 / 0.11 | 334 / 355 |
| [trial-400](../docs/runs/trial-400-disk-full.json) | `c7d02d6` | 400 / 16 | **fail** | | | 4.3 | 3 / 9 | 26 in 6 s | 275 / 525 / 2,225 | 0.11 / 0.18 | 387 / 427 |
| [trial-400](../docs/runs/trial-400-crowded.json) | `f54b78e` | 400 / 16 | **fail** | 12.8 / 33.7 | 35.1 | 2.3 | 3 / 42 | 26 in 7 s | 275 / 575 / 3,025 | 0.12 / 0.20 | 421 / 455 |
| [trial-400](../docs/runs/trial-400-roomy.json) | `f54b78e` | 400 / 32 | pass | 5.3 / 8.1 | 8.1 | 4.0 | 3 / 48 | 22 in 5 s | 275 / 725 / 1,525 | 0.12 / 0.24 | 410 / 444 |
| [full-scale](../docs/runs/full-scale-first.json) | `f54b78e` | 3,200 / 242 | pass | 4.8 / 6.01 | 14.2 | 3.2 | 3 / 452 | 338 in 89 s | 475 / 725 / 2,475 | 0.11 / 0.22 | 504 / 601 |
| [real-faults](../docs/runs/real-faults-late-hosts.json) | `9a89aab` | 64 / 16 | **fail** | 4.2 / 21.3 | | 3.6 | 1 / 53 | 26 in 50 s | 325 / 375 / 675 | 0.04 / 0.07 | 357 / 369 |
| [real-faults](../docs/runs/real-faults-93776e5.json) | `93776e5` | 64 / 16 | pass | 4.4 / 25.5 | | 3.1 | 1 / 48 | 17 in 36 s | 325 / 375 / 725 | 0.05 / 0.27 | 352 / 375 |
| [trial-400](../docs/runs/trial-400-after.json) | `fb8788f` | 400 / 16 | pass | 4.4 / 5.8 | 5.8 | 2.4 | 3 / 28 | 22 in 6 s | 275 / 525 / 875 | 0.08 / 0.12 | 194 / 229 |
| [trial-400](../docs/runs/trial-400-before.json), the old code again | `e94eb56` | 400 / 16 | **fail** | 15.2 / 112 | 112 | 2.6 | 3 / 53 | 22 in 6 s | 275 / 725 / 3,025 | 0.09 / 0.14 | 408 / 441 |
| [trial-400](../docs/runs/trial-400.json) | `09acddb` | 400 / 16 | pass | 4.4 / 5.9 | 5.9 | 5.7 | 3 / 41 | 20 in 8 s | 275 / 575 / 925 | 0.09 / 0.15 | 211 / 248 |
| [**full-scale**](../docs/runs/full-scale.json) | `09acddb` | 3,200 / 128 | pass | 4.4 / **5.65** | **6.09** | 3.4 | 3 / 305 | 287 in 15 s | 375 / 725 / 925 | 0.07 / 0.13 | 241 / 283 |
| [trial-400](../docs/runs/trial-400-turns.json), with turns | unknown | 400 / 16 | pass | 3.6 / 5.1 | 5.1 | 2.5 | 3 / 40 | 31 in 8 s | 325 / 675 / 1,625 | 0.10 / 0.16 | 213 / 241 |
| [busy-before-400](../docs/runs/busy-before-400-first.json) | unknown | 400 / 16 | **fail** | 3.5 / 6.85 | 6.8 | 3.4 | 2 / 15 | 30 in 11 s | 325 / 675 / 1,075 | 0.14 / 0.23 | 281 / 311 |
| [busy-before-400](../docs/runs/busy-before-400-second.json) | `80cff8a` | 400 / 16 | pass | 3.5 / 4.37 | 4.4 | 3.3 | 1 / 7 | 38 in 11 s | 225 / 525 / 975 | 0.13 / 0.20 | 281 / 315 |
| [switch-day-400](../docs/runs/switch-day-400-first.json) | `80cff8a` | 400 / 16 | **fail** | 3.9 / 7.89 | 7.6 | 4.5 | 3 / 36 | 252 in 28 s | 225 / 475 / 1,025 | 0.12 / 0.34 | 308 / 520 |
| [busy-before-400](../docs/runs/busy-before-400.json) | `fd18240` | 400 / 16 | pass | 3.7 / 4.68 | 4.7 | 3.0 | 1 / 16 | 29 in 15 s | 225 / 525 / 1,025 | 0.14 / 0.22 | 287 / 324 |
| [switch-day-400](../docs/runs/switch-day-400-fd18240.json) | `fd18240` | 400 / 16 | pass | 3.9 / 5.64 | 5.6 | 3.9 | 3 / 39 | 274 in 38 s | 225 / 575 / 1,075 | 0.13 / 0.28 | 305 / 491 |

- **scale-64** went through its handoff and its peak, but the machines were released before the lab had written its record, so it proves nothing.
- Four reports say `unknown` for their commit, since those builds were not stamped.
- **two-levels-400** kills half the aggregators at the terminal block, and later 30% of the stake.
- **The first failed trial** filled its disks and every engine stopped, so no chain could be read back and most checks fail for want of one.
- **The second** had 25 nodes to a machine, and blocks spread too slowly at the peak. After its 20 s of draining, 379 transfers had no outcome and
  two nodes were still syncing. The third is the same build on twice the machines, with 30 s to drain. In all three the peak falls inside the 120 s.
- The first **full-scale** run was launched twice. One launch began 27 s late, and was stopped after half a minute.
- **The three trials before the second full-scale run** repeat the second on its own terms, 25 nodes to a machine and 20 s to drain, one after another on the same machines.
  The old code left 12,262 transfers without an outcome, and those count as the length of the run. The new has [compact blocks](short-blocks.md)
  and [a leaner relay](transfer-relay.md).
- **trial-400 with turns** had a p99 of 3.6 s before its peak began. Gossip was slower than in the earlier trial, on other machines, so the two are not a controlled pair.
- **busy-before-400** has its peak before the handoff. Its first run kept every promise, and failed only its limit of 6 s for the wait. Two runs after it, whose reports were lost, gave 7.25 and 5.69 s.
- **switch-day-400** is the worst day at an eighth of its size. [The journal](a-small-switch-day.md) says where the first run's time went.

[journal/real-machines.md](real-machines.md) tells what each of these changed.

## From 400 nodes to 3,200

**The wait at the peak grew by 0.2 s, and a node's cost hardly at all**: 0.128 to 0.134 core, and 526 to 496 KB/s. Both sizes had two
levels of aggregators. Gossip takes one more hop at 3,200, over links that we made shorter to keep it near 300–800 ms; at p95 it took 925.

**Between the two full-scale runs** the machines were halved, so that 25 nodes shared each one's link, and yet:

| | First | Second | Because |
|---|---|---|---|
| p99 wait at the peak | 14.2 s | 6.09 s | A block of 380 KB no longer reaches each node eight times, nor does each transfer |
| Gossip, p95 | 2,475 ms | 925 ms | The same |
| The slowest returning engine | 89 s | 15 s | Most likely, it no longer takes [a snapshot that it does not need](coming-back.md) |
| A node's memory | 504 MB | 241 MB | Chiefly [accounts in flat files](import-speed.md), and less of their tree in memory |

The machines were not the same ones, so the fall in CPU, from 0.108 to 0.072 core, is not all ours.

## The faults that only real machines have

[`real-faults.toml`](../scenarios/scale/real-faults.toml) ran at 104/s on 16 machines in two sites, four nodes to each. These were done to the machines, from outside the lab:

| After the terminal block | Fault | What followed |
|---|---|---|
| 18 to 58 s | The smaller site, a quarter of the machines, is cut off, with its clients' calls | The rest went on finalizing |
| 71 to 131 s | One disk is capped at 20 operations a second | |
| 76 s | One machine loses power, and its unsynced writes; it is started 10 s later | Its nodes were at the head within 11 s of that |
| 91 s | One machine is destroyed, and an empty one starts in its place at 137 s | It rebuilt the genesis state, and its nodes were at the head within 30 s |

Every promise held, and 4.1 s was the longest time without a receipt for anyone. The p99 of 25.5 s and the longest wait of 48 s most likely
belong to clients whose calls went to machines that were cut off or gone, and had to time out; we did not trace them. What the two machines
had recorded before their faults was lost with them, the destroyed one's log of signatures too. In the first run the cut did cover the terminal block. That run failed
because the lab on those two machines came back with the wrong idea of when to end, so their nodes' chains were never read.

## What was smaller than the real network

- **State** was 2 GB a node, not 60, and the nodes of one machine shared its unchanged files, and so the kernel's cache of them.
- **Machines** had 5 to 8 virtual cores and 13 to 25 nodes each, on tunnelled links that use the same cores. Their speeds differ by up to a factor of two.
- **Delay** was the same between all machines (a round trip of 310–340 ms at full scale, 420–460 at 400), with no loss, and none inside a machine.
  Clients crossed it too, so each wait includes a round trip, and often a handshake.
- **Time**: eleven minutes, in one era, on a chain of 400 blocks. No validator joined or left, and nobody attacked.
- **The commit** is not the last. The fixes from two later reviews, and some tuning, have run on one machine only.
  The faults of the section above were done to older code, before accounts moved to flat files.

## On paper

This section is arithmetic, except where it says otherwise.

**60 GB a node** is about 1.5 billion accounts. That much was measured on one machine: a transfer cost 122 to 128 µs to import, against 64 to 84
at 2 GB, with 335 MB resident and a restart in 0.5 s ([flat-files.md](flat-files.md)). So the peak would cost a node about 0.05 core more than it did here.
But those files were in the kernel's cache. Without that, each transfer would make a few reads of the disk: some thousands a second at the peak, which needs an SSD.
A snapshot that took 30 s for 2 GB on loopback would take 15 minutes, or 80 at 100 Mbit/s.

**32,000 nodes** with the same validators change nothing about votes, and add about one hop (log 10 / log 7) to each of the four things that are gossiped
on a transfer's way: itself, its block, and two certificates. At 160 ms a hop that is 0.7 s, for **a p99 near 6.3 s** at 104/s. A node's peers, and so its cost, stay the
same. But block, votes and certificate would then barely fit in a 2 s slot, and a round that does not fit costs a whole slot more.

## Repeating it

[rehearsals.md](../docs/rehearsals.md#many-hosts) has the command. A machine of 8 cores and 8 GB of disk holds 25 nodes. The records of 128 such machines came to 148 MB,
most of it from the nine that had clients.
