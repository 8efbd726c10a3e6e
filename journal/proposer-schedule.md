# Passing over absent proposers

**The problem.** With 30% of stake down, three slots in ten are empty, and a run of empty slots is what sets
the p99. Runs of four come about once in 175 slots (arithmetic).

**What can be built.** A missed slot says little, since each of 1,500 validators proposes once in 50 minutes.
But every block carries a certificate, which shows who voted. Forks must share one schedule, and a block's
proposer must be checkable without its parent, so what is learnt can reach the schedule only as rule 10's
seed does: through a finalized boundary, and 32 slots after it.

Commit `56d426b` does that. A validator that is in no certificate for an epoch is absent. When that has changed
for a sixteenth of the stake the era ends early, and the next set lists those to pass over.

**Rehearsed** on 12 nodes at 50 transfers/s, with 30% of stake killed at the terminal block for five minutes.
The machine's load average was 70 to 340. The schedule differs from run to run. p99 wait, in seconds:

| Schedule | Sent in the first 120 s | In the 180 s after |
|---|---|---|
| **As it is** | 8.3, 11.8, 9.5 | 12.5, 9.6, 15.0 |
| Passing over | 8.4, 9.6, 9.9 | 4.9, 5.0, 6.9 |

The boundary came 42 to 58 s after the kill, and named exactly the 450 that were down; the schedule changed 64 s
after that. With nobody down, nobody was passed over in three minutes.

One of the runs "as it is" broke `labelled`: a restarted node vouched for its old head for 3 s, on
hearing its first certificate. Its program predated commit `a68c47b`, which closes that gap.

**Simulated**, `larchmont-lab simulate --runs 200`. Every promise held for both. Seconds to finality after healing:

| Schedule | The rest silent: p50 / p99 / max | Attackers left on |
|---|---|---|
| **As it is** | 7.4 / 54 / 63 | 7.9 / 32 / 49 |
| Passing over | 6.9 / 63 / 77 | 7.7 / 55 / 81 |

Two hundred seeds say little about a maximum. But a worse tail is to be expected: after a fault, those
passed over may be the very ones who are back, while those who were present have gone.

**Choice: the schedule as it is.** Passing over halves the p99 of an outage that lasts, and that is a real
loss. But it does nothing for the first two minutes, which are the ones that the handoff is judged on, and it
leaves less of the three epochs that are promised for recovery. It also pays for attacks: whoever holds a third
of the stake and keeps another third out of certificates for an epoch gets half of the slots, and their fees,
for two epochs or more. And it changes the set that every light client hashes.

[Shorter slots](slot-length.md) shorten the same runs of empty slots at once, and change no rule.
