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

| Version | Wait, s: p50 / p99 / longest | Handoff gap, s | Cores a node | MB a node | Load average |
|---|---|---|---|---|---|
| **Baseline** | 3.51 / 4.74 / 5.26 | 4.34 | 0.182 | 265 | 138, falling to 28 |
| `07d4b8e` | 3.41 / 4.59 / 4.98 | 2.55 | 0.127 | 258 | 41, falling to 11 |

**These are one run each, and show no gain by themselves.** The baseline's was made afterwards, from a build of that commit,
while the shared 32-core machine was busier. The gap also depends on where in a slot the terminal block falls.

The fair comparison of waits and costs is in [node-cost.md](node-cost.md): three runs each, in turn, on a quiet machine, with 2 GB of
state and one validator a node.

| | Baseline | `aad852c` |
|---|---|---|
| p99 wait at 104/s, s | 4.64, 4.67, 4.66 | 4.54, 4.58, 4.57 |
| p99 wait at 1,000/s, s | 4.86, 4.73, 4.74 | 4.67, 4.61, 4.61 |
| Cores at 104/s | 0.130, 0.118, 0.114 | 0.080, 0.083, 0.077 |
| Cores at 1,000/s | 0.307, 0.279, 0.268 | 0.197, 0.204, 0.193 |
| Peak MB at 1,000/s | 469, 470, 481 | 435, 434, 430 |
