# The baseline

Later versions are timed against the commit whose subject begins `baseline:`. It is the first in
which a transfer goes from submission to a finalized receipt through the handoff, on real processes.

## Import

At `718f561`, on a quiet 32-core AMD EPYC VM, with four cores for the timed part:
`larchmont-lab bench import --state-mb 2100 --seed 2 --dir DIR`, after one run to make the workload.

| Run | Transfers a second | CPU for each, µs | Resident, MB | Restart, s |
|---|---|---|---|---|
| 1 | 25,423 | 122.3 | 626 | 0.85 |
| 2 | 30,466 | 101.8 | 633 | 0.89 |
| 3 | 31,416 | 99.0 | 620 | 0.83 |

That is 500,000 transfers on 48.9 million accounts (2.17 GB). [import-speed.md](import-speed.md) has the later versions.
