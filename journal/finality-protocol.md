# Blocks on a clock, finality on certificates

*From the study in `experiments/finality-compare`, made before the node was written. The figures are the study's.*

**Problem.** We want a receipt in six seconds, and blocks that keep coming when fewer than two thirds
of the validators do. The obvious route was Ethereum's with the dials turned down. It was tried: geth
and Prysm with 2 s slots, 1,500 validators and no network delay at all took 49 s at p99, and 38–49 s
from the terminal block to finality. Tuning was not going to find a factor of eight.

**Options.** Simulated with 1,500 validators and 300–800 ms gossip; seconds from submission to finality, p50 / p99.

| | 92% online | 70% | exactly 2/3 | delays ×3 |
|---|---|---|---|---|
| Gasper, 2 s slots | 41 / 62 | 74 / 112 | stalls | 75 / 84 |
| Three-slot finality, 1.25 s slots | 5.6 / 7.9 | 5.9 / 10 | stalls | stalls |
| Three-slot finality, 5 s slots | 15 / 22 | 16 / 32 | 27 / 54 | 23 / 29 |
| Simplex | 4.2 / 7.9 | 6.1 / 23 | 40 / 120 | 21 / 40 |
| Slot clock with certificate rounds, 2 s | 4.3 / 8.1 | 5.1 / 14 | 15 / 33 | 13 / 18 |

**Choice.** The last. In good weather three of the five are alike, so the right-hand columns decide.
A protocol whose votes must land inside a slot is either fast or robust, depending on how its slot was
set, and Simplex makes no blocks at all without a quorum. When rounds end on a certificate and not on
a timer, a late vote is still a vote, and there is nothing to mis-set.

**What it costs.** Two rounds of votes for each block. Folding the finalize vote into the next notarize
would halve the messages, but added 1.4–2.6 s at p99, so we pay for both.

**Not chosen then.** One-second slots gave 6.7 s for 8.1, but split votes when the network was slow and
30% were absent. Sending transfers straight to proposers gave 5.7 s. Both were left for the real node to decide.
