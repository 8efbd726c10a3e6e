# The baseline

Later versions are timed against `718f561`, whose subject begins `baseline:`. It is the first commit in
which a transfer goes from submission to a finalized receipt through the handoff, on real processes.
Every answer was checked in every run below.

## `larchmont-lab bench import`

Three runs each, in turn, on 2 GB and four cores. [import-speed.md](import-speed.md) has the details.

| Machine | Version | Transfers a second | CPU, µs | Resident, MB |
|---|---|---|---|---|
| Quiet | **Baseline** | 25,400, 30,500, 31,400 | 122, 102, 99 | 626, 633, 620 |
| | With `3323065` and `0818984` | 36,100, 36,400, 35,000 | 74, 74, 77 | 551, 545, 551 |
| Slower, and shared | **Baseline** | 16,800, 14,200, 12,700 | 180, 212, 187 | 635, 622, 662 |
| | With those changes | 20,300, 17,700, 16,800 | 128, 152, 135 | 540, 551, 549 |

## `larchmont-lab bench settle`

Three runs each, in turn, on a quiet machine of 32 cores, with 16 nodes. All six passed. Costs are the median node's.

| Version | Run | Wait, s: p50 / p99 / longest | Handoff gap, s | Gossip, ms: p5 / p50 / p95 | Cores a node | MB a node |
|---|---|---|---|---|---|---|
| **Baseline** | 1 | 3.46 / 4.74 / 5.07 | 2.59 | 375 / 625 / 775 | 0.129 | 272 |
| | 2 | 3.45 / 4.71 / 5.08 | 2.47 | 375 / 625 / 775 | 0.127 | 268 |
| | 3 | 3.47 / 4.71 / 5.08 | 2.55 | 375 / 625 / 775 | 0.121 | 264 |
| `f51f2af` | 1 | 3.36 / 4.55 / 4.84 | 2.23 | 375 / 575 / 775 | 0.086 | 259 |
| | 2 | 3.37 / 4.56 / 4.78 | 2.73 | 375 / 575 / 775 | 0.083 | 259 |
| | 3 | 3.39 / 4.56 / 4.76 | 3.30 | 375 / 625 / 775 | 0.089 | 261 |

By the medians, a node takes a third less CPU and 9 MB less memory, and the p99 is 0.15 s shorter. The handoff gap shows no gain,
and was longer in two runs of three. Each version ran under its own lab, and the calibration of links changed between them,
so some of the shorter wait may be the links': median gossip read 50 ms less in two runs. The third read the same as
the baseline, and had the same p99 as the other two.

Earlier, on a shared machine:

| Version | Wait, s: p50 / p99 / longest | Handoff gap, s | Cores a node | MB a node | Load average |
|---|---|---|---|---|---|
| **Baseline** | 3.51 / 4.74 / 5.26 | 4.34 | 0.182 | 265 | 138, falling to 28 |
| `07d4b8e` | 3.41 / 4.59 / 4.98 | 2.55 | 0.127 | 258 | 41, falling to 11 |

**These are one run each, and show no gain by themselves.** The baseline's was made afterwards, from a build of that commit,
while the shared 32-core machine was busier. The gap also depends on where in a slot the terminal block falls.

A comparison on a larger state is in [node-cost.md](node-cost.md): three runs each, in turn, on a quiet machine, with 2 GB of
state and one validator a node.

| | Baseline | `aad852c` |
|---|---|---|
| p99 wait at 104/s, s | 4.64, 4.67, 4.66 | 4.54, 4.58, 4.57 |
| p99 wait at 1,000/s, s | 4.86, 4.73, 4.74 | 4.67, 4.61, 4.61 |
| Cores at 104/s | 0.130, 0.118, 0.114 | 0.080, 0.083, 0.077 |
| Cores at 1,000/s | 0.307, 0.279, 0.268 | 0.197, 0.204, 0.193 |
| Peak MB at 1,000/s | 469, 470, 481 | 435, 434, 430 |

## The second round

Short blocks, the leaner relay and the flat files (`29651e1`), against the last commit before them (`e94eb56`). The two took turns on a quiet EPYC of 32 cores,
three times, with four scenarios side by side and each scenario's own seed. The machine's host was busy during the old code's third run. Costs are the median node's, mining included.

| Scenario | Version | p99 wait, s | Longest, s | Handoff gap, s | Cores | MB |
|---|---|---|---|---|---|---|
| `ordinary-day` | Old | 4.53, 4.52, 4.55 | 4.7, 4.9, 4.8 | 2.5, 2.3, 3.0 | 0.089, 0.088, 0.099 | 264, 263, 270 |
| | **New** | 4.56, 4.55, 4.54 | 4.9, 4.9, 4.9 | 2.3, 4.2, 3.2 | 0.065, 0.063, 0.068 | 159, 161, 159 |
| `peak` | Old | 4.58, 4.56, 4.61 | 8.6, 5.0, 5.0 | 3.1, 2.8, 3.8 | 0.241, 0.237, 0.258 | 464, 497, 471 |
| | **New** | 4.65, 4.67, 4.66 | 8.8, 5.0, 5.0 | 3.3, 2.9, 3.5 | 0.176, 0.166, 0.189 | 250, 249, 250 |
| `rival-terminals` | Old | 6.09, 6.84, 4.84 | 7.1, 7.9, 6.3 | 6.6, 7.8, 6.0 | 0.090, 0.090, 0.099 | 270, 266, 266 |
| | **New** | 6.51, 6.00, 6.50 | 7.6, 7.2, 7.9 | 7.4, 6.9, 7.7 | 0.066, 0.065, 0.070 | 162, 163, 163 |
| `peak-30-down` | Old | 8.88, 8.70, 13.15 | 16.0, 10.0, 14.5 | 2.9, 4.9, 4.1 | 0.231, 0.229, 0.246 | 486, 485, 497 |
| | **New** | 10.11, 7.94, 10.10 | 13.5, 9.8, 11.6 | 4.4, 4.7, 4.9 | 0.174, 0.166, 0.182 | 265, 257, 259 |

Every promise held in all 24. The new code's third `rival-terminals` failed all the same, with four terminal blocks where the scenario expects five.

**Nodes are cheaper, and the wait is no shorter**: at the peak it is 0.08 s longer, which is the price of filling a short block. These links have no limit on bandwidth,
and [that is where the gain is](real-machines.md). The new lab leaves a node's first two seconds of CPU out of its cost, so we also took the machine's own count, labs included:
it fell from 3,459 to 3,991 CPU-seconds a run to 2,500 to 2,751.

## geth and Prysm

Before the node was written we timed Ethereum's own clients at the same job: geth 1.11.6 and Prysm 4.2.1, through a real transition at a threshold of total difficulty.
They had 1,500 validators, slots shortened to 2 s, eight slots an epoch, and 104 transfers a second. All ran on four shared cores, over loopback, with no delay and no faults.

In three runs the wait was 41 s at p50 and 49 to 50 s at p99, and finality came 38 to 49 s after the terminal block. Ethereum's rule needs two epochs or more
to finalize a block, which is 32 s here, so most of that wait is the protocol's and not the programs'.
The scripts and raw records of those runs are not in this repository.
