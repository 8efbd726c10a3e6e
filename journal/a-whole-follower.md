# A whole follower, part by part

## The problem

At `70e3f0b2` a following node spent 94 µs on a transfer, against a floor of about 21. The state, the indexes and the bodies were then redesigned, and each was measured alone.
Nobody had measured a whole node since, nor `national-day`.

[`experiments/follower`](../experiments/follower/play.sh) plays a rehearsal, and samples both processes of every node with `perf`, kernel included. It divides by the transfers that were answered meanwhile.
On a busy machine one program's time varies by half. So `beside.sh` gives two programs to the nodes of one network, where equals agree within about 3 µs.

## Where the time went

These are single windows of 15 s at `ccc78b5d`, on 32 quiet cores of an AMD EPYC of family 25, which has no AVX-512. Each is the mean of a network's nodes, which also vote and serve their share of the clients.
At 1,000 a second a µs is also a thousandth of a core. The floors are the earlier study's, for a processor with IFMA and no clients, and several are guesses.

| µs a transfer | `national-day`: 24 nodes, 10,000/s | Six nodes of one core, 10,000/s | Three large nodes, 40,000/s | 16 nodes, 1,000/s | Floor |
|---|---|---|---|---|---|
| Signatures | 13.8 | 15.2 | 14.9 | 17.9 | 8.5 |
| Sealing; bare reads | 12.7; 3.9 | 16.3; 6.8 | 10.3; 1.7 | 19.3; 7.0 | 6.5 |
| Mempool, with its log | 6.0 | 6.6 | 8.8 | 7.3 | 1 |
| Relay's router; sockets and Noise | 3.7; 2.7 | 2.8; 1.7 | 2.1; 1.2 | 6.0; 12.5 | 1.5 |
| Archive, indexes and Pebble; the state's files | 4.5; 1.3 | 5.9; 1.3 | 7.3; 0.7 | 5.1; 1.3 | 1 |
| Collector | 3.2 | 9.5 | 6.4 | 2.1 | 0 |
| HTTP and receipts | 3.2 | 10.4 | 7.0 | 16.6 | 0 |
| Compact blocks, checks, building | 1.9 | 2.3 | 3.4 | 2.1 | 0.9 |
| Execution, replay guard | 1.0 | 1.2 | 1.4 | 1.3 | 0.8 |
| BLS; the rest of the consensus process | 0.9; 2.2 | 1.4; 2.1 | 0.5; 0.9 | 16.2; 24.5 | 1.2 |
| Scheduler, engine API, huge pages, the rest | 2.3 | 4.8 | 2.0 | 13.3 | 0 |
| **Sum (the kernel's part)** | **63.5 (12)** | **88 (19)** | **69 (12)** | **153 (40)** | **21** |
| Bytes written | 760 to 900 | 1,030 to 1,150 | 980 to 1,080 | | 350 |

At 1,000 a second, where the switch's margin is, over half is messages, calls and wake-ups. At 10,000 the state's files were 2% of the time, so their bytes were not taken first.

**`national-day` kept up, but its waits were 4 to 6.4 s.** Twelve whole nodes in virtual time, where work takes no time, still had a p99 of 5.0 s. So that was not the processor.

## What was changed

| Change | Gain by itself |
|---|---|
| The relay sheds fewer routes | 0.7 s of the p99, below |
| Large batches of signatures go into buckets | A third of their sum without IFMA, below |
| A bucket of the state is proved through its quarter, in six hashes and not fifteen | About 1 µs by its functions' samples. **The seal as a whole showed nothing:** 13.6 and 13.9 µs without, 13.2 and 14.1 with. It costs 10 MB |
| A start fills the cache of buckets, from the rows that it hashes anyway | Reading them had taken 2.8 µs in the first minute at 1,000 a second. A test holds those reads at none |
| A batch's lists and tables are used again | About 1.1 KB of 7.7, by the heap's profile. The collector's time did not visibly change: 6.2 and 6.3 µs without, 6.7 and 6.5 with |
| Bare balances are read file by file | 5.6 and 5.6 µs without, 5.3 and 4.9 with |

The pairs are nodes of one network, in one run on a busy AMD EPYC with AVX-512 IFMA. **There the second, third, fourth and fifth together showed no gain in a whole node:** 91 and 91 µs without, 92 and 92 with. That program still had the fetching ahead, below.

### The relay's budget

A node keeps its upload to four copies of all transfers, by shedding routes. It aimed at nine tenths of that, shed at once after one second above it, and took a route back a 64th each second.
So most nodes were always shedding, though the mean was 2.5 copies. They shed their own clients' first hop too, and blocks then waited for those transfers.

`simulate transfers --nodes 24 --rate 500 --stands-for 10000 --block-every-ms 1000`, three seeds:

| | p99 until a transfer's block is whole, ms | Busiest upload, Mbit/s |
|---|---|---|
| As it was | 3,400 to 3,480 | 48 to 50 |
| No budget | 2,690 to 2,710 | 58 to 93 |
| A budget of five copies | 2,970 to 3,100 | 52 to 60 |
| Go by the mean of four seconds | 3,800 to 3,900 | 43 to 45 |
| Announce what is shed after 0.6 s, not 1.2 | 3,520 to 3,620 | 46 to 47 |
| Aim at the whole budget | 3,090 to 3,280 | 50 to 54 |
| Shed a node's own transfers only once they are half of its budget | 2,750 to 3,020 | 47 to 49 |
| Both, and take routes back three times as fast | 2,660 to 2,710 | 54 to 56, and 60.8 in the test with one origin, which allows 60 |
| **That, aiming at 95%** | **2,630 to 2,750** | **51 to 55** |

On 400 nodes the row before the last took the p99 from 2,460 ms to 2,160, and from 3,800 to 2,765 when 30% had just died. The busiest upload rose from 49 Mbit/s to 53, and from 63 to 67.
The twelve whole nodes went from a p99 of 4.98 s to 3.77, in one run each. That day's other changes lie between those two as well.

### Signatures in buckets

[Buckets had been left out](vector-signatures.md) for a gain of 1.5 µs with IFMA. Without it each multiplication is three times dearer, and signatures were the largest part.
Pippenger's method takes 6 additions of eight lanes for a signature where Straus's takes 14, and needs no new assembly. The two square roots stay, and are now over half.

| µs a signature, the sum alone, best of 25 on the busy machine | 50 | 80 | 200 | 500 | 1,000 | 4,000 |
|---|---|---|---|---|---|---|
| AVX2: Straus | 9.9 | 11.6 | 11.3 | 10.1 | 8.4 | 8.8 |
| Digits of 6 bits | 18.8 | 10.0 | 8.6 | 7.4 | 6.5 | 6.8 |
| Digits of 8 bits | 17.8 | 12.1 | 7.5 | 7.3 | 5.5 | 5.3 |
| IFMA: Straus | 3.4 | 3.4 | 3.1 | 3.3 | 3.6 | 3.5 |
| Digits of 8 bits | 6.9 | 5.0 | 3.8 | 3.4 | 2.9 | 3.7 |

With IFMA, fetching the buckets costs about what they save. Every sum in the tests is compared with the library's as a point, by both methods and at both widths.

## Afterwards

[The figures at `b60ab9d8`](earlier-figures.md#capacity), and [its runs of `national-day`](#six-runs-of-national-day), are from another machine of the same family, and include the trailing root and that day's other changes.
The large nodes met their targets, and took 53 to 55 µs where they had taken 66 to 69. The nodes of one core took 53 to 60 before their restart, where they had taken 85 to 89. Neither pair ran in turn.

**`national-day` shows no such gain.** Its nodes took 63 to 83 µs in the second minute of one run, and 78 on average in the profiled one:

| µs a transfer | First minute, before | Second minute, after |
|---|---|---|
| Signatures | 13.8 | 11.8 |
| Sealing; bare reads | 12.7; 3.9 | 14.9; 4.8 |
| Mempool; router; sockets | 6.0; 3.7; 2.7 | 6.7; 3.9; 3.7 |
| Collector | 3.2 | 5.1 |
| The consensus process, without BLS | 2.2 | 6.3 |
| All else | 15.3 | 20.7 |

Only signatures fell. We do not know how much of the rest is the state's age, the machine, or the other changes. The consensus process tripled, which we did not examine.

## Six runs of national-day

Each had 32 virtual cores without IFMA to itself. The last three shared one machine in turn, with no profiler, and left about 40% of it idle at full load.

| Commit | p50; p99, s | The returner, s | Largest node, MB | The host withheld, core-seconds | Promises |
|---|---|---|---|---|---|
| `b60ab9d8` | p99 5.77 | 32.3 | 607 | | Held |
| The same | Fell to 5,500 a second | | | 400 | Stopped unchecked |
| The same, under `perf` | p99 6.35 | 34.5 | 600 | | **`labelled` broke five times** |
| `5e0e7dd1` | 3.88; 5.21 | 19.5 | 587 | 10 | Held |
| The same | 4.00; 5.49 | 47.6 | 590 | 3 | Held |
| The same | 3.84; 5.01 | 23.4 | 587 | 20 | Held |

The median node took 0.67 to 0.68 core in the last three. The two commits ran on different machines, so the better figures are no measured gain.
The returner that took 47.6 s executed only four blocks between 10 and 20 s after its start, while its mempool grew from 91,000 transfers to 123,000. We did not find out why.

### The breach of labelled

Only its count was kept, and the last three runs were played to see it again. **It did not recur, so we do not know whether a client got a wrong answer.** The records and the code leave these candidates:

| Candidate | Evidence |
|---|---|
| The returner served a stale head | The checker allows 2 s after a later block is final. In each of the three runs the five stalest heads were all the returner's, from 112 to 134 s after the terminal block, long after its return. The worst were 1.70, 1.40 and 1.42 s. Those are from polls of its status alone, so they are lower bounds |
| The same, but marked `stale` | When blocks are slow a node [serves a head for longer, with that mark](../docs/limits.md). The lab does not record the mark, and so would count such an answer as a breach. Even a kept record could not tell this row from the one above |
| A node's last status fell between two heads | The lab then blamed it for not catching up, until `da9ab53f`. That is no wrong answer, but it would have had to strike five nodes at once |
| A node said `syncing` for 96 s | Unlikely. It counts once for each node, and the one returner was back in 34.5 s |

We suspect the first two. The next step is to record the mark, and to play a returner that is short of processor time.
That was done, and showed [a stale head with no mark](bugs/a-lagging-node-served-a-stale-head.md).

## What stands in the way

- **There is no margin for a fault.** At 0.72 core a node, 24 nodes and the lab fill most of 32 virtual cores, and the run in which the host withheld time collapsed.
  So did the nodes of one core, after a kill. In a backlog on the busy machine, the collector took 15 µs and HTTP 14 for each transfer offered, while 40% of them were carried.
- **The collector.** A node of one core has 225 MB live under a ceiling of 335, so it marks for 50 ms after every 45 MB. A transfer still allocates about 6.5 KB, and no one place has a tenth of it. The aim of none is missed.
- **Reads.** Two `pread`s from the kernel's cache take 7 µs of the state's 19 on the busy machine, and the hashes 1.7. The rest is spread over searches that miss the processor's caches.
- **The median wait of `national-day` is 4.3 s,** against 3.1 for twelve nodes in virtual time. We did not divide that difference into stages.

## Wrong guesses

- **That fetching more ahead would hide the mempool's and the router's cache misses.** The fetching took what the look-ups saved: 6.5 and 6.3 µs without, 6.9 and 6.7 with. It was taken back.
- **That a smoother measure would shed less.** It shed more, and for longer.
- **That the builder needs more cores.** A proposer's own goroutine takes about 3.5 µs a transfer, of which executing is 1.3. Reading, screening and sealing were on all cores already. A parallel executor was not built.
