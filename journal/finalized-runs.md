# Finalized blocks are applied in runs

**Problem.** 500 blocks on a quarter of a core took 141 to 210 s, against a target of 60. Sixty seconds of a quarter core are
15 s of CPU, and the same work on four cores took 23 to 30. Each block read, hashed and wrote the same busy leaves again, and checked
signatures that a quorum had checked.

**Choice.** Payloads under a verified finalization go to `Chain.ImportFinal`, which applies up to 64 of them to one draft of the
state, checks the last root, and commits once. [The architecture](../docs/architecture.md#catching-up) says what is
and is not checked. We had feared a second way to change the state. Three things keep it to one:

- A run calls the same `Executor`, the same checks against history, and the same `commit` as a single block.
- It is only an attempt. After any failure the blocks are imported one by one, so verdicts and the reason for stopping come from the old path.
- It holds no more transfers than one full block, so it needs no new bound on memory.

**What it gives up.** A node that catches up would not notice a false signature, or a false root in mid-run, that two thirds of the
stake had finalized. A snapshot has the same blindness. So the consensus layer calls payloads final only when the engine lacks four or more: a node
that keeps up checks everything, and would stop. A run also makes no snapshot at a height inside it.

## Options

The accounts moved to [flat files](flat-files.md) at the same time, so we asked whether runs were still needed. These are
`--case quarter` at `07c9588` on an EPYC VM, in turn, on one kept history and without the final check of answers. Each variant changes
a constant or a line. The VM's own speed moved by 1.8 times during the series, so only large differences mean anything.

| | Seconds | CPU, s | Peak resident, MB |
|---|---|---|---|
| No runs | 43, 43, 74 | 10.7, 10.8, 18.5 | 302 to 308 |
| Runs, with signatures checked | 30, 46, 53 | 7.5, 11.4, 13.3 | 335 to 350 |
| **Runs of 64** | 38, 21, 38 | 8.5, 5.2, 9.4 | 334 to 345 |
| Runs of 256 | 23, 23, 37 | 5.7, 5.8, 9.3 | 366 to 370 |

Longer runs show no gain that would pay for their memory. Three payees in ten are cold, and are read once however long the run.

## Smaller steps

| Step | Evidence |
|---|---|
| A range's proposer signatures are verified together, with random weights | 30 took 26 ms, against 51 to 56 one by one |
| The finalization that comes with a range vouches for all of it, and is saved with it | Otherwise the engine could be sent blocks a moment before they were known to be final |
| A run's index rows are sorted together | The engine's user time, alternately: 4.5, 3.9 and 4.1 s, against 4.9, 4.1 and 4.4 |
| Level 0 of the store is compacted less often | At six layers, 7.0, 7.0 and 6.6 s of CPU, against 8.9, 8.0 and 8.3 at two. It is now four, since reads scan every layer |
| The network file is parsed once at a start, not twice | 0.1 s in each process |

**Dropped.** Encoding a transfer by hand (`8c653aa`) halved the library's 0.45 µs. That is a quarter of a second here (arithmetic), and not
worth a second definition of what is hashed.

**Wrong guesses.** We suspected that both layers fetched the same payloads, and that garbage collection or relaying while syncing
was dear. No fetching shows in the engine's profile, the collector takes 0.5 s of 11.3, and the relay 0.3.

**What is left.** In that profile, on the Xeon, BLS takes 1.4 s, reading leaves 1.9, hashing them 0.8, and flushes and compactions 1.7.
Nothing else stands out. We aimed at 9 s of CPU and reached 10, so the margin is a third of the budget: a machine 1.4 times slower would miss.

## What went wrong

- The two layers can bring the same run at once. The second found its first block under the floor that the first had just raised,
  and remembered it as refused; finality on that block would then have stopped the node. We found it by reading, and a test now races four callers.
- At first the floor was only in memory, and the states of old runs were kept while a gap was fetched. A review found both (`43defa6`).
- The crash test for runs showed only one height. Pebble's `errorfs` does not wrap a log that is used again, so the older test of
  the handoff had missed those writes too. With them it has 168 crashes, and passes.
- The first test of a run's replay guard proved nothing, since the replay also spoiled the root. It now replays a maker's payment to itself.
  Seven deliberate faults in `final.go` each fail a test.
