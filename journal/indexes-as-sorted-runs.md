# The indexes of ids and accounts, as sorted runs

**Problem.** Ids and addresses are random keys, so Pebble rewrote them at every level, and more often as it grew. At 10,000 transfers a second the indexes alone took
15 µs and 780 bytes a transfer at first, and 21 µs and 1,100 by minute 20. [writing-less.md](writing-less.md) had named sorted runs as the next step.

All figures are processor time on a shared and very busy AMD EPYC with AVX-512 IFMA, old and new side by side. Times there vary by a third from minute to minute, and bytes do not.
`experiments/agedindex` writes blocks of 5,000, with new payers and 40,000 merchants of whom a few are far busier than the rest, and checks each read.

## What it gains

| A transfer, three runs | Rows, µs | Runs, µs | Rows, bytes written | Runs |
|---|---|---|---|---|
| Minutes 0 to 5 | 16.7, 16.0, 13.6 | 5.0, 4.9, 2.7 | 780 to 789 | 229 |
| Minutes 15 to 20 | 23.0, 23.2, 17.2 | 4.7, 3.8, 4.2 | 1,031 to 1,133 | 284 |
| Of which in the commit | 4.0, 4.1, 2.9 | 1.6, 1.3, 1.4 | | |
| Bytes kept | | | 148 | 92 |
| Blocks of 52 at 104 a second, hours 0 to 8; 16 to 24, one run | 16.4; 19.4 | 4.3; 5.3 | 799; 1,110 | 320; 430 |

Each entry is written once more when history has grown eightfold, which adds 39 bytes a transfer each time, five times at most. The last comes after six hours at 10,000 a second.
The small blocks grow by more than that, probably through their headers, whose keys are random too.

`BenchmarkReadsOfHistory` times whole queries, in µs, rows → runs:

| | 10,000 blocks of 52, three runs | 300 blocks of 5,000, one run |
|---|---|---|
| Status by id | 59 → 30; 31 → 30; 52 → 36 | 79 → 16 |
| Status by id and expiry | 51 → 37; 56 → 37; 45 → 47 | 66 → 33 |
| Status of an unknown id | 26 → 3; 31 → 2; 24 → 4 | 30 → 5 |
| Receipt | 397 → 348; 517 → 205; 340 → 301 | 12,100 → 11,000 |
| Old balance | 51 → 22; 68 → 15; 66 → 26 | 26 → 11 |
| A payer's statement | 317 → 173; 391 → 122; 345 → 206 | 13,000 → 11,300 |
| A page of the busiest merchant's | 2,123 → 2,774; 2,895 → 1,629; 3,324 → 2,706 | 6,420 → 6,510 |
| A feed's last blocks | 32 → 41; 44 → 28; 65 → 32 | 237 → 243 |

The last two rows are nearly all the decoding of blocks, so their first run is most likely noise. Files were in the system's cache throughout.

## Options

| Design | Outcome |
|---|---|
| The same runs as tables that Pebble writes and ingests | Ids and accounts alone at minute 20: 5.8 to 6.0 µs and 168 bytes, against 1.2 to 2.4 and 118. That is most of the gain, though it hashed no names and could not read its newest entries. It lost because Pebble does not open without one of its tables and stops at a damaged one, so nothing could be rebuilt. An unknown id also took 149 µs against 10, with no filters on its side, and 111 against 60 when neither had any |
| Pebble's tables as files of our own | Not measured. They could be rebuilt, would cost the same to write, and would be read with no cache |
| Index only finalized blocks | Not built. The mined chain has none, and would have kept the rows. A run that answers only for a stretch of heights needs no finality, and undoing a block just shortens the stretch |
| Short keys, confirmed in the body | Not built. A damaged body would then stop the replay guard. The index of expiries has whole ids instead, for about 20 bytes more a row, and the guard never reads a run |
| Work out old balances from the bodies | Not built. It needs the rules and a later state. Each block stores them, in about 8 bytes a transfer |
| Convert old rows | Not built. Years of them would hold up a start, or need the old reader meanwhile anyway. They answer for their own blocks |
| **Pages of our own, with checksums** | Chosen. The format is about 500 lines |

## What each step gave

| Step | Gain by itself, single runs |
|---|---|
| A filter of ids in each file | An unknown id: 60 µs → 6. The rows took 16, so the first version was slower than what it replaced |
| Longer chains in the table, a sort by dealing, and tables of half the size | 5.7 µs → 4.1 together. A head for each entry had missed the processor's cache nearly every time. The smaller tables cost 37 bytes |
| Ending Pebble's files at the edges of the index of expiries | 706 bytes → 641, with bodies, and 5.4 µs → 5.0. A file that ran on into the next table overlapped every later row, so none was ever just moved down |
| No map of old balances, batches used again, and a cache that weighs a block once | In `bench import`, the commit went from 2.4 µs to 1.6 and storing the body from 0.65 to 0.2, while checking signatures, unchanged, was also faster in that run. A commit of 2,000 transfers allocates 50 times |
| Forbidding compactions of several levels | Nothing. Taken back |

## Wrong guesses

- That the format could change at a start. A node that is upgraded while its chain is under the retired rules must be able to go back, which the test of upgrades caught. Such a store goes on getting rows, so the old writer stays, in `compat`.
- That a start could always make the tables again from bodies. It then found damage before any client asked, and took longer. A clean stop now writes them out, and only a crash reads up to 1,024 blocks for each.
- That the first test of power cuts was strict. It passed with the sync before the removal of merged files taken out, because it ended too soon.

It deleted the catalogue and its volumes, the two kinds of segment for accounts, and sorting in the commit for both. The code has still grown, by about 1,750 lines.

## What stands in the way

The goal of 800 bytes written by a node is not met. `bench import --state-mb 200 --blocks 300 --block-transfers 5000`, which is an engine alone, wrote 3,014 bytes a transfer before and 2,156 after, in one run each.
By Pebble's counts the body is about 350 of those, since it goes through the log, and the indexes 270. The state's log is about 230, and the remaining 1,300 are its files of rows.

Those keep one ratio of 24 to 48 between a shard's tables, which suits 60 GB. By arithmetic a changed row is rewritten 26 times at 200 MB, 38 at 2 GB and 65 at 60 GB.
With three tables whose ratios follow from the state's size it would be 5, 12 and 40 times, in 19%, 8% and 3% more space. A prototype of that wrote 1,037 bytes a transfer in the same benchmark, against 2,194, in one run each.
It is not in use. A seal at 2 GB would look in about one more file for each leaf, and we have not timed that, warm or cold. It would not reach 800 either: the body, the indexes and the state's log take more between them.

The index of expiries is now the larger part: 50 bytes in the log, and as much in a flush and in one compaction. If payers spread their expiries over the whole hour its keys are random again,
and the indexes' 257 bytes became 472 by minute 10, at 6.6 µs.

A search by id alone reads one line of each large file. That is 15 files more for each year of 104 transfers a second, and 1,500 for an archive of 10,000.
