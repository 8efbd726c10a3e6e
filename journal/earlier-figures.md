# Earlier figures

Until [the last section](#before-the-last-measurement), these are from before blocks were paced, and "today" means then. [Performance](../docs/performance.md) has the current ones.

What was asked for, what was measured, and what is missed. Rehearsals use real processes, 1,500 validators and
300–800 ms gossip, and check every answer. A list of figures is one figure a run, with the worse runs left in.
They come from several commits, which the linked entries name. Runs were minutes long, except for [the two long ones](#long-runs).
[scale.md](earlier-runs-at-scale.md) has the runs on many machines.

## The wait

p99 in seconds, from submission to a finalized answer, in the two minutes after the terminal block. "Before" is `8daf8ec`, which made a block every 2 s.
Today a block comes every 750 ms, and [backups are a turn apart][turns].

The two took turns on one machine, three times each, with six cores for each scenario. "Now" is `1ad6afe`. Every promise held in all 27 runs.

| | Must | Aim | Before | Now | Verdict |
|---|---|---|---|---|---|
| `ordinary-day` | 4.0 | 3 | 4.55, 4.53, 4.53 | **3.37, 3.36, 3.36** | Must met, aim missed |
| `peak`: 1,000/s, 2 GB | 4.2 | 3 | 4.70, 4.65, 4.67 | 3.69, 3.69, 3.52 | Must met, aim missed |
| `rival-terminals` | 6 | 4 | 6.54, 6.52, 8.46 | 3.50, 4.34, 3.54 | Must met; aim in two runs of three |
| `peak-30-down` | 6 | 4 | 9.33, 10.7, 12.9 (see below) | 4.88, 4.72, 4.79 | Must met, aim missed |
| `two-thirds` | 8 | 5 | 11.9, 13.6, 10.6 | 4.24, 4.50, 4.71 | Aim met |
| Handoff gap in `ordinary-day` | 6 | | 3.7, 3.3, 3.9 | 2.0, 2.4, 2.2 | Met |
| Cores a node, 104/s | 0.10 | No more | 0.056, 0.053, 0.054 | 0.084, 0.080, 0.083 | Must met; **50% more** |
| Cores a node, 1,000/s | 0.25 | No more | 0.157, 0.140, 0.143 | 0.201, 0.184, 0.196 | Must met; **32% more** |
| The largest node at 1,000/s, MB | 600 | 400 | 266, 280, 274 | 288, 282, 289 | Aim met |

`peak-30-down` did not run on the old code this time, so its "Before" is from an earlier comparison of the same kind. In one of its new runs the longest single wait was 15 s.

**After [the fixes for correctness](bugs/README.md),** each scenario was played three times at `62bd5c7`, on a virtual machine of 32 cores that did nothing else. The first four ran side by side on eight cores each, and `busy-before` alone.
Every promise held in every run. The other figures on this page are from before those fixes.

| | Must | p99 | Longest wait | Handoff gap | p99 at `35899f1`, with most fixes | p99 at `6055af6`, with none |
|---|---|---|---|---|---|---|
| `ordinary-day` | 4.0 | 3.38, 3.36, 3.37 | 3.84, 3.54, 3.57 | 2.2, 2.6, 2.5 | 3.35, 3.37, 3.36 | **39.1**, 3.36, 3.39 |
| `peak` | 4.2 | 3.76, 3.46, 3.52 | 4.71, 3.77, 3.99 | 3.2, 2.6, 2.9 | 3.50, 3.52, 3.50 | **97.7**, 3.49, 3.46 |
| `peak-30-down` | 6 | **8.76**, 5.04, 4.45 | 10.3, 7.94, 9.81 | 2.9, 3.6, 3.2 | **6.43**, 4.60, 4.44 | **40.2**, 4.31, 5.17 |
| `two-thirds` | 8 | 4.43, 4.24, 4.22 | 5.07, 5.45, 4.84 | 3.0, 2.9, 3.8 | 4.52, 4.40, 4.49 | **39.9**, 4.31, 4.40 |
| `busy-before` | | 3.79, 4.10, 3.80 | 4.35, 4.88, 4.38 | 2.8, 3.3, 2.9 | | |

**`peak-30-down` missed its 6 s in two of six runs since the fixes,** and neither miss was traced. During the worse one the machine's cores waited 497 s in all for their host's, against 9 and 97 s in the other two. Nothing of the kind explains the other.
In the first round at `6055af6` all four had a median of 39 s at once. That points to the machine, but it was not traced either.
Earlier, beside other work, `peak-30-down` gave 5.60 s at `129b0e9` and 4.45 s at `5a52b2e`. `busy-before` needs 16 cores.

Other runs, each on a machine of eight cores that did nothing else, or on 16 such machines:

| | Must | Aim | Measured | Verdict |
|---|---|---|---|---|
| [From the quorum's return to finality](return-of-the-quorum.md), `blackout` | 12 s | 8 s | 12.1, 11.9, 11.1, 12.3, 10.9, 11.0, 11.0, 10.4, 11.7, 11.0 s; it was 17 to 37 | **Missed in two runs of ten** |
| [The same after a cut of 100 s at the peak][peak]: in half; seven nodes against five | 12 s | 8 s | 8.4 s; 14.0 s | Met; **missed** |
| [A validator notarizes again](a-small-switch-day.md#a-validators-return) after a restart; after a change of keys | 8 s | | 6.3 to 8.3 s; 5.8 to 8.5 s | **Missed in three tries of 30** |
| [Against a tuned CometBFT](../experiments/cometbft/), as a ratio | 1.3 | 0.8 | 0.94 on 24 nodes, 1.04 on 12 and 1.08 on 6; it was 1.84 | Must met, aim missed |
| [400 nodes](the-wait-at-400-nodes.md), 104/s; 1,000/s with a tenth of the stake killed | | | 3.71, 3.76 s; 4.48, 5.15 s. It was 5.9 | |
| [The worst day on 400 nodes](a-small-switch-day.md): the peak, rivals, strangers and a fifth of the stake killed | 6 s | | 7.89 s, and after a mend 5.64 s | Met in the later run |
| 3,200 nodes, at 104/s; at 1,000/s | 4.2; 4.6 s | 3; 3.5 s | Not run since turns. 400 nodes on its links, with no fault, gave 3.82; 3.95 s | Not shown |
| There, merchants who keep three connections, against the others | | | 3.81 against 3.83 s; 3.94 against 3.99 at the peak | |
| [`8daf8ec` with a plain slot of 1 s](the-wait-at-400-nodes.md#against-a-plain-slot-of-1-s): `ordinary-day`; `peak-30-down` | | | 5.72, 5.12, 5.20 s; 15.3, 8.7, 10.0 s | Turns are better |
| [Half of the clocks 1 s ahead; 1 s behind](../scenarios/scale/clocks-apart.toml) | 8 s | | 4.83; 4.29 s | Met |
| Links three times slower | No worse | | 12.5 s against 16.0 | Met |
| [A third of the stake attacks](turns-attacked.md), simulated | No worse | | Less in each attack that both designs have met. But [a long run of its blocks](steering-the-draw.md) lasts [139 s for 16 rounds](../docs/limits.md#the-96-s-under-attack), against 38 s for the usual longest. And [the worst new attack](../docs/limits.md#consensus) gives 33 to 61 s, where the worst that we know on `8daf8ec` gives 23 to 49 | **Missed** |

## Beside other chains

p99 at 104 payments a second. The set-ups differ, so compare only along a row.

| | Larchmont, 24 nodes | The other | Its set-up |
|---|---|---|---|
| The two minutes after the last mined block | `ordinary-day`, above | geth and Prysm: [49 s](baseline.md#geth-and-prysm) | A real Merge with 1,500 validators and slots shortened to 2 s, on one machine of four cores with no network delay. The scripts are not in this repository |
| Steady running, on links of 160 ms | 1.5 s | CometBFT: [1.5 to 1.6 s](../experiments/cometbft/README.md) | The same scenarios and links, one validator a node, settings tuned for each case, and a bare ledger with no fees or receipts |
| The same, with 7 nodes killed | 2.0 to 2.2 s | CometBFT: 2.3 to 3.1 s | |

## The peak before the handoff

[The journal](mining-at-the-peak.md) has what each remedy is worth, and which commit ran when. *Share* is the work that the winning chain gained, over what
the miners hashed. Mining is luck, so one run's share is good to about 0.1. Every machine had eight AMD EPYC cores, and `busy-before` had two machines.

| | Must | Aim | Measured | Verdict |
|---|---|---|---|---|
| Share at 1,000/s, against the same network's at 104/s | 75% | 90% | 0.71, 0.74, 0.59, 0.55, 0.60 against 0.58, 0.69, 0.76: 95%, where it was under 30 | Aim met, within the noise |
| The same on [engines that run for a sixth of the time](../scenarios/scale/slow-miners.toml) | 75% | 90% | 0.65, 0.73 against 0.72, 0.76: 93% | Aim met, within the noise |
| `busy-before` | Passes | | Five runs of five, with a p99 of 4.46, 3.87, 3.87, 5.03, 4.83 s | Met |
| Engines that were down for 50 s catch up on 20 Mbit/s, while blocks are mined | 45 s | | 19, 22, 16, 18, 18 s; it was 41 to 256 | Met |
| [The same after the handoff](../scenarios/scale/narrow-return.toml) | 45 s | | 17, 24 s | Met |
| [`busy-before-400`](../docs/runs/busy-before-400.json), on 16 machines | Passes | | Two runs of two, with a p99 of 4.37 and 4.68 s. Three runs on earlier builds gave 6.85, 7.25 and 5.69 | Met |

## Cost

These figures are from before turns. Two kinds of machine were used, an AMD EPYC and a slower Xeon, and figures are the EPYC's unless they say otherwise.

| | Must | Aim | Measured | Verdict |
|---|---|---|---|---|
| [Cores a node, 104/s][cost] | 0.10 | 0.05 | 0.066, 0.073, 0.072; Xeon 0.090, 0.089, 0.094 | Must met, aim missed |
| [Cores a node, 1,000/s][cost] | 0.25 | 0.125 | 0.173, 0.181, 0.185; Xeon 0.236, 0.227, 0.232 | Must met, aim missed |
| [Memory on 2 GB, 104/s][cost] | 600 MB | 400 MB | 137, 136, 136 MB | Aim met |
| The same at 1,000/s | 600 MB | 400 MB | 203, 205, 204 MB | Aim met |
| The same under a backlog, and overload: the largest node | 600 MB | 400 MB | 360 and 322 MB; 372, 376, 383 MB | Aim met |
| [`bench import`][import], transfers a second | 30,000 | 85,000 | 51,500, 53,700, 52,600; Xeon 35,700, 35,400, 41,200; at worst 31,200 | Must met, aim missed |
| Its CPU for each transfer | 100 µs | 45 µs | 58, 58, 59 µs; Xeon 80, 84, 64; at worst 85 | Must met, aim missed |
| [A backlog of 120,000 cleared][cost], at 1,000/s | 60 s | 20 s | 20.4 and 20.3 s, on eight cores; 24.9 s on an earlier build | Must met, aim just missed |
| [500 blocks behind][catchup], four cores | 10 s | | 3.7, 2.9, 2.8 s; Xeon 3.3, 3.4, 2.8 | Met |
| The same on a quarter of a core | 60 s | | 41, 33, 37 s; Xeon 41, 40, 43; at worst 48 | Met |

**Overload** passed in three runs of three, with 22,000 to 26,000 `busy` answers, no silence above 4.2 s and every promise kept.
On eight cores the lab itself cannot always send the burst in time, and such a run is void.

**Ten reads for each transfer:** a p99 of 4.98 and 4.92 s on 12 nodes, in turn with 4.87 and 4.83 s for `cost-1000` on 16. A node took 0.29 core, against 0.17 to 0.18.

**On lines of 20 Mbit/s** the peak's p99 was 4.96, 4.94 and 4.89 s, where whole blocks stopped finality for good.
Where bandwidth is free, [compact blocks](short-blocks.md) cost 0.1 s.

## Room to grow, and overload

[`surge.toml`](../scenarios/surge.toml) sends 5,100 transfers a second to 16 nodes, and for 10 s five times that. It ran whole seven times, on machines of eight AMD EPYC cores that the
nodes shared with the lab: first on three, and then on four. The runs are of five commits, in the order given. **Four passed**, and every promise held in all seven.
[The journal](overload-that-ends.md#the-whole-scenario) has each run.

| | Must | Aim | Measured | Verdict |
|---|---|---|---|---|
| Steady rate, with a p99 of 6 s and under a core | 5,000/s | 10,000/s | 5,100/s: 3.85, 3.64, 3.97, **6.83**, 3.74, 3.89, 3.78 s, at 0.41 to 0.44 core. [10,100/s](../scenarios/scale/steady-10000.toml): 5.36 and 5.24 s, at 0.60 and 0.64 core | Aim met; but one run of seven missed the must |
| Finalized a second under five times that load, against the most that it can, which is 13,100 | 80% | 95% | 74, 67, 79, 69, 65, 55% on four machines | **Missed** |
| p99 at ten times the fee, in the flood | 8 s | | **8.09, 8.15**, 7.04, 6.54, 7.08, 7.18, 7.38 s | Met in the last five runs |
| p99 of ordinary payers, from 30 s after it | 6 s | | 3.4 s in every run | Met |
| The largest node | 600 MB | | 530, 547, 535, 538, 549, 540, 534 MB | Met |
| 16 nodes on two cores at 1,600/s: answered by the load's end | Half | Two thirds | **17**, 55, 94, **48**, 64, 67, 63, 62, **26**, 79, 94%; it was 13 to 18 | Met in eight runs of eleven |
| `bench import` against `8daf8ec`, in turn | No worse | 100,000/s | 53,000, 53,900, 51,800 against 46,800, 52,500, 58,600 | The same; aim missed |

## Payrolls

[The guide's payroll](../docs/merchants.md#pay-many-at-once), from the first order to the last proved outcome, with each batch synced to disk. The client shared three
cores with a devnet of three nodes and six validators, on loopback. Each row paid a new account.

| Rows | Go | TypeScript, Node 20 |
|---|---|---|
| 1 | 0.3 s | 0.7 s |
| 200 | 0.4 s | 0.9 s |
| 100,000, in two runs | 23 to 26 s, 57 MB | 45 to 51 s, 231 MB |
| 20,000 that were paid minutes before | 8 s | 47 to 68 s, 437 MB |

A late repeat fetches each receipt by itself, since a batch brings only recent ones. A browser, or a signer other than `signerFromSeed`, is slower.

## Long runs

[The soak](../scenarios/scale/soak.toml) ran four nodes with 2 GB of accounts at 1,000 transfers a second for 94 minutes. Three keep the shortest history, 70 minutes, and one is an archive.

| Minutes | 0 to 10 | 10 to 20 | 30 to 40 | 60 to 70 | 70 to 80 | 80 to 90 |
|---|---|---|---|---|---|---|
| A node's mean memory, MB | 293 | 314 | 316 | 317 | 319 | 321 |
| A pruning node's disk at the end, MB | 2,362 | 2,646 | 3,086 | 3,683 | 3,798 | 3,872 |
| The archive's | 2,360 | 2,646 | 3,086 | 3,668 | 3,872 | 4,075 |

[It passed](../docs/runs/soak.json), with a p99 of 2.7 s over 5.7 million transfers. Memory grew by 2% after the first ten minutes, and no node passed 341 MB. A run this long cannot tell that from a leak of 6 MB an hour.

[A node joined](../scenarios/scale/join-large.toml) a network with 146 million accounts (6 GB) under 500 transfers a second, while the kernel's cache was emptied every 1.5 s.
It took 686 and 714 s, of which 600 are the time that its four peers' 80 Mbit/s need. No node passed 413 MB. [The first run](../docs/runs/join-large-first.json) failed, because the scenario allowed only three epochs for that.
[The second](../docs/runs/join-large.json) passed, but for 35 s during the snapshot other payers waited up to 8.5 s, where they usually waited under 1. We did not find why; the five nodes shared one disk.

## What is missed, and why

**The 3 s wait.** In `peak`, the oldest transfer in a hundred has waited 1,460 ms for its block: one link to the proposer, and one interval between blocks.
Three trips follow, of 660 ms to notarize, 580 to vote again, and 590 to answer ([the stages][peak]). Each is close to a bare link, so three seconds needs a trip fewer.

**Finality after a blackout.** In the run of 12.1 s, 24 engines on eight cores took 2.5 s to start, and their consensus processes waited for them. Connecting took 2.5 s more,
the survey and the `here` votes 3.2 s, and the three rounds that the restart rule needs 3.8 s.
If a tenth of the stake stays off, nodes also [listen for witnesses](../docs/security.md#clocks) of the time, and in the simulator finality then takes 23 to 25 s.

**A validator's return.** It waits 2 to 4 s for a fresh slot, about 2 s for that slot's certificate, and 1.5 s for any sign of a twin. All three guard against slashing.

**Attacks.** Short turns give a hostile proposer more ways to hold up its own round, and every review so far has found another. [security.md](../docs/limits.md#consensus) has those that are left.

**Throughput under a flood.** While the flood arrives, blocks are full and come nearly as often as they can. The dip is 10 to 20 s after it began, when the calls that carried its batches have ended,
and over 100,000 of the lab's merchants ask again one by one. The nodes have room for about 40,000 of them to wait. The rest make 50,000 to 80,000 calls a second, which nearly fill
the machines, and blocks then come every 2 s instead of every 1.25. The libraries resend in batches, but a node cannot count on that.

**Very large loads.** `large-nodes` offers 35,000 transfers a second to nodes of eight cores. They carried 12,205, with a p99 of 65 s, while using under three cores each.
On two cores, with the leaves of 8 GB of state kept out of the cache, 10,000 a second fell to 3,968. Each ran once, and the first was void because the lab fell behind too.
[The journal](the-pipeline.md) has the profile.

**The CPU aims.** At 104/s the cost is waking up, for about a hundred messages a second each way, and fewer would lengthen the wait. It has since grown by half, with turns, so
the Xeon, which met the musts by less than a tenth before, probably misses them now. In a profile of an import, reading and checking leaves took 25 µs,
signatures 14, the new root 8, flushes and compactions 5, and the commit 3; one block must commit before the next reads, so only three cores of four are busy.

**Memory has no margin against every attacker.** Clients at all their limits come to 485 MB by arithmetic. Someone who also pays for a mempool
and blocks full of the dearest transfers could reach 595, which has not been run. [node-cost.md](node-cost.md#the-budget) has the budget.

**A network that is short of processor time.** `tight-peak` gives 64 nodes 8 cores at 1,000 transfers a second, while a fifth of the stake dies and returns. Its p99 must be 8 s.
These runs took turns with the first release, on a quiet machine of 32 AMD EPYC cores without IFMA, the four scenarios side by side. Every promise held.

| | Must | `8cc7da15` | `5523e469` |
|---|---|---|---|
| `tight-peak` p99, s | 8 | 32.6, 35.2, 11.0 | 7.0, **10.8**, 6.4 |
| Its slowest returner, s | 20 | 66, 36, 34 | **21.4, 27.0**, 19.7 |
| Cores a node in `peak` | 0.11 | 0.198, 0.194, 0.203 | **0.163, 0.177, 0.167** |
| `peak-30-down` p99, s | 5 | 4.77, 4.60, 4.69 | **5.04**, 4.59, 4.67 |
| `loss-5` p99, s | 9 | 15.9, 20.1, 15.3 | **10.0, 10.0, 10.5** |

Each release's own lab played its runs. The first times a returner until it has caught up, and today's until it serves.

## How a node's cost grows

This section was measured with a block every 2 s, so its waits are about a second longer than today's.
A node's cost follows the load, and hardly the size of the network or the number of validators.
[experiments/growth/run.sh](../experiments/growth/run.sh) measured the three tables that show it, at `fc8fedb` on a quiet machine of 32 cores (AMD EPYC):
checked rehearsals on 200,000 accounts with no limit on bandwidth, one run a row, over about 40 s of steady load after the handoff.
Figures are the median node's / the busiest's, both processes together. Bytes include duplicates, but not encryption or TCP's headers.
A gossiped message counts once. Cores differ by about a tenth between like runs, so read nothing into less.

### With nodes

1,500 validators, on half of the nodes; 104 transfers a second.

| Nodes (hosts) | Cores | MB | KB/s in | KB/s out | Messages/s in | Of KB/s in: transfers, blocks, votes | p99 wait, s |
|---|---|---|---|---|---|---|---|
| 16 (8) | 0.071 / 0.075 | 147 / 151 | 107 / 120 | 105 / 156 | 137 / 150 | 44, 53, 8 | 4.64 |
| 50 (25) | 0.078 / 0.086 | 152 / 164 | 129 / 151 | 125 / 238 | 175 / 209 | 46, 56, 17 | 4.81 |
| 100 (50) | 0.066 / 0.083 | 149 / 167 | 99 / 123 | 93 / 165 | 111 / 182 | 44, 47, 6 | 4.66 |
| 200 (100) | 0.068 / 0.105 | 149 / 173 | 101 / 157 | 97 / 177 | 104 / 215 | 45, 48, 6 | 4.48 |

Blocks and transfers go to a bounded number of peers, so a larger network adds hops to them, and not copies. Votes grow while each
host sends to everyone, and fall back once aggregators take over; from then on only the busiest node, an aggregator, pays for more hosts.
The lab shortens the links of a larger network so that gossip takes 300–800 ms at every size, which is why the wait is flat here.

Beyond that size, votes are **simulated** with the real router: 1,500 validators, 92% online, links of 100–400 ms. Costs are for votes alone.

| Nodes (hosts of validators) | Routing | Finalized after the slot begins, p99 | Messages/s | KB/s | Cores |
|---|---|---|---|---|---|
| 64 (30) | To everyone | 1,428 ms | 91 / 151 | 39 / 66 | 0.015 / 0.021 |
| 400 (187) | One level | 1,831 ms | 34 / 329 | 15 / 146 | 0.006 / 0.049 |
| 3,200 (1,500) | Two levels | 2,532 ms | 33 / 279 | 14 / 124 | 0.006 / 0.045 |

The second level caps the busiest node's cost. What grows is the wait.

Whole runs, mining and faults included. Commits, machines and the share of time at peak load differ, so these rows are no curve.

| Run | Nodes (hosts) | State | Transfers/s | p99 wait | Cores, median / most | MB, median / most |
|---|---|---|---|---|---|---|
| [ordinary-day](../docs/runs/ordinary-day.json), with the old store | 24 (15) | 30 MB | 104 | 4.53 s | 0.129 / 0.143 | 262 / 271 |
| [one-machine-200](../docs/runs/one-machine-200.json) | 200 (94) | 200,000 accounts | 104 | 4.37 s | 0.059 / 0.094 | 156 / 179 |
| [two-levels-400](../docs/runs/two-levels-400.json) | 400 (360) | 2 GB | 104 | 14.9 s | 0.064 / 0.108 | 334 / 355 |
| [trial-400](../docs/runs/trial-400.json) | 400 (360) | 2 GB | 104, then 1,004 | 5.9 s | 0.089 / 0.153 | 211 / 248 |
| [full-scale](../docs/runs/full-scale.json) | 3,200 (1,500) | 2 GB | 104, then 1,004 | 5.65 s; 6.09 at the peak | 0.072 / 0.133 | 241 / 283 |

**One machine of 32 cores holds 400 nodes.** `one-machine-200` passes with about two thirds of the CPU idle. With 400 nodes and 188 hosts it
passed too, with a p99 of 4.70 s, though gossip took 1.9 s at p95. With 550 the CPU was full and nothing was final 53 s after the terminal block, when the run
was stopped. Memory was not the limit. [The journal](lab-links.md) has the runs that failed on the way.

### With validators

32 nodes, of which 16 host them and send their votes to everyone; 104 transfers a second.

| Validators | Cores | MB | KB/s in | KB/s out | Messages/s in | Of KB/s in: transfers, blocks, votes | p99 wait, s |
|---|---|---|---|---|---|---|---|
| 16 | 0.073 / 0.077 | 141 / 147 | 108 / 128 | 104 / 180 | 157 / 189 | 45, 55, 6 | 4.73 |
| 150 | 0.074 / 0.080 | 144 / 148 | 112 / 130 | 108 / 198 | 159 / 189 | 45, 56, 6 | 4.67 |
| 1,500 | 0.071 / 0.077 | 151 / 158 | 117 / 144 | 114 / 178 | 154 / 183 | 45, 56, 13 | 4.71 |
| 6,000 | 0.078 / 0.084 | 174 / 183 | 144 / 172 | 142 / 212 | 156 / 193 | 43, 61, 33 | 4.69 |

A host signs once for all its validators, so a further validator adds no message: only a bit to each vote, and about 5 KB of memory.
It is hosts that cost. One real aggregator took 0.098 and 0.124 core and 54 and 66 MB for 250 hosts, and 0.307 and 0.352 core and 333 and 319 MB
for 1,500, on a busy machine. That is why there are two levels above 256 hosts.

### With load

50 nodes, 25 hosts and 1,500 validators; the rows are steps of one run.

| Transfers/s | Cores | MB | KB/s in | KB/s out | Messages/s in | Of KB/s in: transfers, blocks, votes | p99 wait, s |
|---|---|---|---|---|---|---|---|
| 0 | 0.038 / 0.042 | 149 / 157 | 25 / 39 | 14 / 50 | 55 / 95 | 0, 6, 16 | |
| 104 | 0.072 / 0.082 | 155 / 164 | 130 / 147 | 123 / 260 | 173 / 212 | 45, 56, 16 | 4.79 |
| 500 | 0.126 / 0.147 | 182 / 191 | 270 / 292 | 243 / 783 | 219 / 313 | 206, 34, 16 | 5.24 |
| 1,000 | 0.198 / 0.229 | 221 / 236 | 505 / 584 | 428 / 1,542 | 227 / 451 | 410, 63, 16 | 5.31 |

From 104 a second on, each further transfer costs a node about 140 µs and 420 bytes each way, and batching holds the messages nearly level.
Blocks cost more bytes at 104 than at 500 because one of up to 256 transfers goes whole, and a larger one [short](short-blocks.md).
Sending is uneven: at the peak the busiest node sent 12 Mbit/s, and the median 3.4.

### With state

`bench import` on the Xeon. The large rows are one run each, and every file was in the kernel's cache.

| State | Transfers a second | CPU, µs | Resident, MB | Restart, s |
|---|---|---|---|---|
| 2 GB | 35,400 to 41,200 | 64 to 84 | 310 to 319 | 0.5 to 0.6 |
| 7.3 GB | 27,600 | 107 | 328 | 0.3 |
| 62.7 GB | 23,900 | 128 | 335 | 0.5 |

### A large ledger

`experiments/largeledger/run.sh` [launches](../docs/launching.md) two nodes from a CSV, mines, hands off, pays and exports, and compares the export with a replay.
These are from three cores of a busy machine, with the files in the kernel's cache. A range is of three runs, and the rest ran once. Nothing larger has been run.

| Accounts | 20 million | 200 million |
|---|---|---|
| Import | 5.3 to 5.7 s, 200 MB | 49 s, 260 MB |
| A node loads the state file | 6 to 14 s | 71 s |
| A node fetches it from one peer, with `serve_mbit_s` lifted | 18 s | 150 s |
| A restart, until the node answers | 0.3 to 0.4 s | 0.5 to 0.8 s |
| And then until it serves the head | | 3.4 to 3.7 s |
| Export to a file | 3.7 s, 95 MB | 57 s, 110 MB |

## The trade-offs

| Question | Chosen | Why |
|---|---|---|
| [Aggregators, or gossiped aggregates](vote-routing.md) | Aggregators | Simulated at 3,200 nodes: 2.5 s against 2.9, and 0.006 core against 0.085 |
| [Transfers to all, or straight to proposers](transfer-relay.md) | Both | 0.3 s sooner on 24 nodes, and as much in a model of 3,200. Straight alone had waits of 9 s |
| [Every upstream peer pushes, or the fastest two](transfer-relay.md#two-copies-in-place-of-eight) | Two | 410 KB/s against 1,340 at the peak, for the same wait. Just after many nodes die, the last mempools are 0.5 s later |
| [Whole blocks, or short](short-blocks.md) | Short | 4.9 s against 4.8 where bandwidth is free, and against a collapse at 20 Mbit/s |
| [Accounts in Pebble, or in flat files][import] | Flat files | 128 µs a transfer against 414 at 60 GB, for a small storage engine of our own |
| [Slots of 2 s, or turns][turns] | Turns | 3.4 s against 4.5, and 4.4 against 12 with stake down, for 2.7 times as many blocks, up to 50% more CPU, and a longer run of an attacker's blocks |
| [Lanes between aggregators, or none][turns] | Lanes | Simulated at 3,200 nodes: 0.12 to 0.25 s sooner, for two fifths more CPU on the busiest node |

## Reproducing the figures

The reports of `ordinary-day` and `one-machine-200` are of the programs at `07d4b8e` and `6a2240e`.
Use a quiet machine. Each rehearsal prints its figures, and writes them to `report.json` in the `--out` directory.

```sh
go build -o bin/ ./cmd/...
bin/larchmont-lab rehearse scenarios/ordinary-day.toml --out out/day         # wait and handoff gap
experiments/waitstages/compare.sh bin:peak bin:rival-terminals bin:peak:down # waits, by stage
bin/larchmont-lab bench settle --json                                        # against the baseline
bin/larchmont-lab bench import --json
bin/larchmont-lab bench backlog --json
bin/larchmont-lab bench catchup --json
bin/larchmont-lab rehearse scenarios/scale/overload.toml --out out/overload
bin/larchmont-lab rehearse scenarios/scale/ten-reads.toml --out out/reads
bin/larchmont-lab rehearse scenarios/scale/one-machine-400.toml --out out/400
bin/larchmont-lab rehearse scenarios/scale/narrow-peak.toml --out out/narrow # 20 Mbit/s
bin/larchmont-lab rehearse scenarios/peak-30-down.toml --out out/down
bin/larchmont-lab rehearse scenarios/busy-before.toml --out out/busy         # 16 cores
bin/larchmont-lab rehearse scenarios/tight-peak.toml --node-cores 8 --out out/tight
bin/larchmont-lab rehearse scenarios/surge.toml --out out/surge              # 32 cores
experiments/starve/starve.sh bin 0-1 2-7 out/starved 1600
go run -C experiments/carried . "$PWD/out/surge"                             # or out/starved
bin/larchmont-lab rehearse scenarios/scale/cost-104.toml --out out/104       # cores and memory
bin/larchmont-lab rehearse scenarios/scale/cost-1000.toml --out out/1000
experiments/growth/run.sh
for nodes in 64 400 3200; do
	bin/larchmont-lab simulate votes --slots 15 --nodes $nodes
done
go run -C experiments/aggregatorload .
```

[turns]: turns.md
[peak]: peak-with-turns.md
[cost]: node-cost.md#the-second-round
[import]: flat-files.md
[catchup]: catching-up.md

## `tight-peak` before the throttle

`tight-peak` gives 64 nodes 8 cores (`--node-cores 8`) at 1,000 transfers a second, while a fifth of the stake dies and returns. It passed thirteen runs of eighteen, on five commits.

| | p99, s (target: 8) | The slowest returner serves again, s (target: 20) | Seconds that the cores lost to their host |
|---|---|---|---|
| `96c4b0ca` | 5.55, 6.88, 4.70 | 13.4, **21.3**, 12.9 | 20, 46, 0.4 |
| `5d9f7786` | 4.75, **10.0, 282** | 16.8, **23.7, 172** | 10, 21, 813 |
| `96c4b0ca` again | 5.72, 5.07, 4.92 | 18.9, 14.9, 14.4 | Under 1 |
| `e2fcbe77`, in turn with that | 5.50, 5.09, 5.53 | 16.5, 15.1, 14.7 | Under 1 |
| `f87229b5`, beside other runs | 5.35, **32.3**, 5.72, 5.05 | Not kept | Up to 27% of the time in the second |
| `0b27f973` | **9.84**, 6.70 | **23.7**, and under 20 | Not kept |

The run of 282 s was void, since the lab fell behind too. It broke the promise of liveness, and 18% of its transfers were rejected.

## Before the last measurement

[Performance](../docs/performance.md) gave these figures until it was cut down to the current ones. Blocks were paced in most of them. Bold misses a target, and the machine had 32 quiet AMD EPYC cores without IFMA unless a row says otherwise.
**Eight of their commits are not in the history,** so those figures cannot be repeated on the same code: `071b275b`, `2e6c5dba`, `3b8e6817`, `4bbff5e0`, `5d9f7786`, `61d9d65d`, `7e284396` and `ccf51a55`.

### Waits with paced blocks

These are p99 waits in seconds. `ordinary-day` is at `5e0e7dd1`, on nine cores beside [the runs with loss](#lost-packets). The others are at `4bbff5e0`, side by side with `loss-5`.
The first release ran earlier, on a machine of the same kind. The first two rows have 24 nodes and 104 transfers a second.

| | Target | Measured | First release |
|---|---|---|---|
| `ordinary-day`, through the handoff | 3.4 | 3.38, 3.33, 3.32 | 3.36, 3.37, 3.37 |
| [`steady`](../experiments/cometbft/scenarios/steady.toml) with links of 5 to 40 ms, as on one continent | 0.55 | 0.42, 0.43, 0.43 | 0.97, 0.97, 0.98 |
| `peak`: 1,000 a second on 16 nodes | 4.2 | 3.50, 3.52, 3.55 | |

The links alone take 2.6 s of `ordinary-day`, since a transfer needs four trips: to the proposer, in its block, and for two votes.

### CometBFT, with paced blocks

[The comparison with CometBFT](../experiments/cometbft/README.md#method) has 24 nodes on 16 cores, links of 160 ms and 104 transfers a second. The chains took turns, at `61d9d65d`.

| | Larchmont | A tuned CometBFT | Ratio | Target |
|---|---|---|---|---|
| p99, s | 0.96, 0.96, 1.00 | 1.53, 1.53, 1.52 | 0.64 | 0.7 |
| p99 with 7 nodes down, s | 1.03, 1.01, 1.05 | 2.91, 2.95, 2.96 | 0.35 | 0.55 |
| Cores a node | **0.136, 0.138, 0.133** | 0.188, 0.183, 0.184 | 0.73 | 0.13 core |
| MB a node | 215, 216, 216 | 141, 141, 142 | 1.5 | |

The comparison leaves out the first seconds of the load, which follow the handoff and the kills. With them, Larchmont's p99 was 1.27, 1.18 and 0.99 s, and with 7 down 2.77, 1.29 and 1.98 s.
CometBFT's `eager` tuning was not run this time. Its best p99 on 24 nodes in any earlier run was 1.48 s.

A real Merge of geth and Prysm, with slots shortened to 2 s, had a p99 of [49 s](baseline.md#geth-and-prysm) in the two minutes after the last mined block. It ran on four cores with no network delay.

### Failures and short processors

Two scenarios give 64 nodes 8 cores (`--node-cores 8`) at 1,000 transfers a second. In `tight-peak` a fifth of the stake dies and returns after the handoff, and `tight-handoff` plays the switch itself at that load.
Each ran beside other rehearsals, on cores of its own. The last release ran earlier, on a machine of the same kind.

| | Target | Measured | `70e3f0b2` |
|---|---|---|---|
| `tight-peak`, at `d3be4d46`: p99, s | 6 | **6.17**, 5.02, 5.65 | **7.94**, 5.84, **7.90** |
| Its slowest returner serves again, s | 15 | **20.2**, 13.6, **15.4** | **28.6**, 15.0, **20.6** |
| `tight-handoff`, at `5e0e7dd1`: p99, s | 6 | **8.72, 9.79, 10.84** | **None finished** |
| From its terminal block to the first receipt, s | 5 | **5.10**, 3.92, **6.90** | **37.3, 18.3, 10.8** |

**The first run of `tight-handoff` broke `live` five times:** two legacy nodes answered `busy`, while the host was withholding time. Every transfer was finalized.
The nodes took 0.10 to 0.11 core, and were [under pressure](../docs/runbook.md#memory), which adds about 1.5 s to every wait there.
[The journal](pressure.md) shows where their time goes.

| | Target | Measured |
|---|---|---|
| `peak-30-down`, at `7e284396`: p99, s | 5 | 4.93, 4.72, 4.48 |
| Cores a node in `peak`, at `4bbff5e0` | 0.11 | **0.141, 0.151, 0.150** |

The next figures are older, and most are from before blocks were paced.

| | Target | Measured | Commit |
|---|---|---|---|
| `one-machine`; `burst-20`: p99, s | 7; 5 | 5.0; 4.0, and **6.9** on a starved host | Before `071b275b` |
| `scale/rolling-restart`: p99, s | 5.5 | 4.5, 5.0, 4.3, and **6.6** on busy cores | The same |
| `scale/twice-the-most`: carried, of the most that its cores can | 85% | **84%** | The same |
| The twelve plain cuts in `scenarios/cuts`, at worst: until finality; until the backlog's end, s | 8; 20 | 4.2; 12.9 | The same |
| 17 hours with no quorum: until finality, s | 10 | 5.3 | The same |
| Twenty minutes cut across the threshold: until finality, s | 30 | 17.3 | `2e6c5dba` |

The last three rows are simulated, and [the longer of the twelve cuts](ranks-alone.md) had a light sender that checked no promises. At ten times the most load there has been no valid run.

### Lost packets

These are p99 waits in seconds, of transfers sent during the loss, on 9 nodes at 1,000 a second. [play.sh](../experiments/datagrams/play.sh) ran the rows side by side at `5e0e7dd1`, on four cores each.

| | Target | Measured |
|---|---|---|
| `loss-5` [on real TCP](../docs/rehearsals.md#on-real-tcp), locked to CUBIC | 4.5 | **5.58**, 3.67, 3.76 |
| The same at 1% (`lossy/loss-1`) | 4 | **5.13**, 3.58, 3.60 |
| `loss-5` on the lab's ordinary links | 4.5 | **5.47**, 3.67, 3.63 |

During the first runs the host withheld 6.5% of these cores' time, and during the others under 0.2%. The first at 1% is void, since its load fell behind.
[The journal](datagrams.md#three-runs-each) has the whole runs, and a single one on narrow lines.

### Capacity

These are at `b60ab9d8` unless they name a commit, and single runs unless listed. Scenarios other than `national-day` are in [experiments/follower](../experiments/follower/play.sh), and last about a minute.
[The journal](a-whole-follower.md) has the profiles.

| | Target | Measured | `70e3f0b2` |
|---|---|---|---|
| `national-day`, 10,000/s on 24 nodes with a restart, at `5e0e7dd1`: p99, s | 4.5 | **5.21, 5.49, 5.01** | Carried 4,200 and 5,900/s, in shortened runs |
| In those runs, its returner serves again, s | 30 | 19, **48**, 23 | |
| In those runs, the largest node at full load, MB | 600 | 587, 590, 587 | |
| Bytes that its nodes write for a transfer, in the second minute | 800 | **810 to 1,130** | 2,300 to 3,400, in the first |
| `one-core`: six nodes of one core at 10,000/s, with a restart: p99, s; MB | 5.5; 600 | **42; 847** | |
| `large`: three nodes of eight cores | 40,000/s at a p99 of 5 s | All, at 4.42 s | 12,100/s |
| `large-and-near`: the same on links of 5 to 40 ms | 60,000/s at 5 s | All, at 2.78 s | |

**No run of `national-day` has passed.** These three kept every promise, on a host that withheld under 0.4% of the time.
Of [three earlier runs](a-whole-follower.md#six-runs-of-national-day), one collapsed while its host withheld far more, and one broke `labelled` five times, for a reason that is still unknown.
The nodes of one core kept up, with waits under 4 s, until a fifth of the stake was killed. They had not recovered when the load ended.

For a node's processor time, the two programs ran in one network, under version 3 of the rules. Each figure is one node's over 20 s, and includes its share of the clients.

| µs a transfer | Now | `70e3f0b2` | Ratio | Target |
|---|---|---|---|---|
| `warm`: 5,000/s from new payers, on four nodes | 74, 69 | 96, 98 | **0.74** | 0.55 |
| Two more such networks, which had fallen behind | 96, 83; 130, 131 | 120, 113; 151, 152 | **0.77; 0.86** | 0.55 |
| `cold`: 3,000/s, with split buckets and cold files | 139, 131 | 157, 159 | **0.85** | 0.65 |
| `thousand`: 1,000/s on 16 nodes | 128 to 152 | 145 to 156 | 0.92 | |

**Not measured:** the nodes of one core for 20 minutes, the most that large nodes carry, what is carried of 1.5 times that, and the most beside CometBFT.

### What a node cost

A node's cost follows the load and the pace of blocks, and hardly [the number of nodes or validators](#how-a-nodes-cost-grows).
In `switch-day`, at 1,000 transfers a second after the handoff, the median node took 0.12 core and 370 MB, and sent 4.3 Mbit/s. The greatest figures were 0.34 core, 457 MB and 17 Mbit/s.
[The journal](node-cost.md#the-budget) has the budget.

The longest run, [the soak](../docs/runs/soak.json), is from before the first release: four nodes at 1,000 a second for 94 minutes. Memory grew by 2% after its first ten minutes.
On that code a state of 63 GB cost under twice as much for each transfer as one of 2 GB, with its files in the kernel's cache.

### A payroll of 100,000

A payroll of 100,000 must be settled in 60 s. It took 21.6 s from the command, 17.6 s from Go and 31.6 s from TypeScript.
That is one run of `BenchmarkAPayroll`, shortly before `3b8e6817`, on three cores with IFMA that the client shared with its devnet.

The figures of [the large ledger](#a-large-ledger) are from `ccf51a55`.
