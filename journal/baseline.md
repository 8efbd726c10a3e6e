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
