# Import speed: the cost is missing Pebble's cache

*This is the state as it was in Pebble. [flat-files](flat-files.md) has what replaced it, and today's figures.*

**Goal.** `larchmont-lab bench import` on 2 GB and four cores must reach 30,000 transfers a second at 100 µs
of CPU each, and aims at 85,000 and 45 µs. On a quiet machine it does 35,000 to 36,400 at 74 to 77 µs. The
aim is missed, and so is the must on a slower, shared machine.

## Against the baseline

`bench import --state-mb 2100 --seed 2 --dir DIR`, which was 48.9 million accounts, and is within 0.2% of
today's default. The three versions ran in turn, three times, and every run is here. All answers were right.

| A quiet 32-core AMD EPYC VM | Transfers a second | CPU, µs | Resident, MB |
|---|---|---|---|
| Baseline (`718f561`) | 25,400, 30,500, 31,400 | 122, 102, 99 | 626, 633, 620 |
| A row for each account (`d62672b`) | 30,800, 31,300, 31,800 | 93, 91, 89 | 562, 590, 586 |
| That, with the changes of `3323065` and `0818984` | 36,100, 36,400, 35,000 | 74, 74, 77 | 551, 545, 551 |

| A 32-core Xeon VM at a load of 30 to 70, side by side | Transfers a second | CPU, µs | Resident, MB |
|---|---|---|---|
| Baseline | 16,800, 14,200, 12,700 | 180, 212, 187 | 635, 622, 662 |
| A row for each account | 19,000, 16,400, 14,900 | 143, 169, 153 | 555, 544, 544 |
| With the two changes | 20,300, 17,700, 16,800 | 128, 152, 135 | 540, 551, 549 |

The benchmark leaves the garbage collector at Go's default. A node paces it, to trade some CPU for memory.

## A leaf as one value

A leaf was 44 rows, so reading it was a range scan. A range cannot use Bloom filters, and so read a block in
every level of the store; stepping through the rows then took another 20 µs of 168. The
[study](state-commitment-study.md) had rejected a value for each leaf because a change would write all 1.8 KB.
Pebble's merges avoid that: a commit writes the changed accounts, and compactions fold them in.

- **The first try gained nothing**: 157 µs against 153. A third of its block reading was waste. Given rising keys,
  Pebble steps over a few values before it seeks, and with four leaves in a block that reads the next one.
  With falling keys it was 121 against 134.
- **It gains nothing where buckets have split.** At 3.5 GB, one run of 160,000 transfers each, it was 227 µs
  against 228. The 26.7 GB run below was not repeated.
- **Checking a waiting block's signatures on one core** was meant to fill the time in which a commit leaves
  three idle. It was not timed alone, and nothing shows that it helps: 2.7 cores are busy now, and 2.9 were before.

One run each on the busy machine, side by side, against 121 µs: blocks of 4 KB 123, huge pages for the C heap
122, compacting level 0 at once 129, a block cache of 6 MB 115, no cache of leaves 137. Only the last is
clearly more than noise, so no setting changed.

**Why not 45 µs.** In the profile of that run, reading leaves takes 44 µs, signatures 19, the tree 13, hashing and
caching leaves 12, compactions 9 and the commit 6. Of the reading, 26 is still getting blocks: 10 in `pread`,
and most of the rest in allocating one and evicting another. Even with free reads the aim would be missed
(arithmetic).

## Earlier work, with a row for each account

**Read these figures with care.** They come from the Xeon VM, at a load average between 50 and 300.
A random read of memory took 340 ns there even at a load of 10. The same binary varied by 40%, so small
gains show only in profiles and counters.

### The workload

500,000 signed transfers in blocks of 2,000, on 46.5 million accounts (2.05 GB); they touch 359,000 of them.
Payers are 262,144 keys, skewed. Of payees, 70% are 40,000 merchants by Zipf's law, 25% are any account, and
5% are new. The time runs from each block's encoding to the last fsync. Compactions still owed at the end
are not counted, and the files are in the kernel's cache.

### Before and after, alternately

| | Transfers a second | CPU, µs | Resident, MB |
|---|---|---|---|
| First version (`2949c2e`) | 12,000, 13,600, 17,100 | 180, 163, 165 | 608, 597, 633 |
| After the steps below (`9d33bfd`) | 15,800, 16,800, 26,800 | 150, 161, 116 | 503, 513, 516 |

| Step | Evidence, for each transfer |
|---|---|
| The resident tree in pages of 16, not binary nodes | In profiles, the tree fell from 30 µs to 20, and the garbage collector from 11 to 5 |
| A filter in memory before the index of ids | The replay guard took 11 to 16 µs, and no longer shows |
| Blocks of 8 KB, not 4 | 157 µs against 168, side by side, one run each |
| Pinned snapshots keep only the top of their tree; leaves use pooled memory | Live heap fell from 190 MB to 145 |
| Two malloc arenas | With glibc's default, 160 MB was resident beyond what Go and Pebble used; with two, 94. One arena was smaller, but cost 5 to 10 µs more than four |

### What did not help

- **A cache of busy leaves** (8,192 of them, 15 MB) cut misses of the block cache only from 1.81 to 1.71 a
  transfer. Busy accounts repeat within a block, where they are read once anyway, and Pebble had the rest. One
  came back later (`16947a2`), in place of most of the block cache.
- **A larger block cache.** 48 MB against 24 gave 1.81 misses against 2.02. Cold accounts are cold.
- **Row blocks instead of columnar ones** were no faster, and 16% larger.
- **Cutting tables at key prefixes**, and **block bodies in blob files**, wrote 8% and 19% fewer bytes, with
  no change in CPU that could be seen.

### Where it went

From the profile of a run at 139 µs: reading leaves 66, signatures about 21, the tree 19, and about 33 for
compactions, memtable inserts, hashing leaves and garbage together.

We had budgeted 25 µs for the whole state, from the study's 15 to 32 µs an account on one core. That was the
wrong guess. To find out why, we read random 1.5 KB values from a store with one level and nothing else going on:

| One read of 1.5 KB that misses the block cache | CPU, µs |
|---|---|
| Pebble, one thread | 13 to 26 |
| Pebble, four threads | 32 to 45 |
| `pread` of a table's bytes, one thread | 3 |

The rest is allocating a block in C, evicting another, and the cache lines that cores pass between them to do
it. No setting avoids that, and a real store pays it at several levels.

**The design that would avoid it** keeps accounts in sorted files of our own, read with `pread`, under recent
changes in memory. By arithmetic it saves 55 to 65 µs. We have not built it. It
means writing and trusting our own storage engine, and at 60 GB its rewriting comes to about 30 KB for each
changed account (arithmetic), where Pebble now writes 1.9 KB a transfer with all history included.

### The largest state that the disk allowed

| | 2 GB | 26.7 GB |
|---|---|---|
| Accounts | 46.5 million | 593 million |
| Building genesis | 9 s | 89 s |
| Import, transfers a second | 15,800 to 26,800 | 5,600 |
| CPU for each, µs | 116 to 161 | 385 |
| Restart | 0.7 to 1.2 s | 1.4 s |
| Resident while importing | 503 to 516 MB | 589 MB |

The large column is one run of 200,000 transfers, with every answer checked. Its resident memory includes
what building genesis left behind. The machine had the memory to cache all of it, so a node with a cold disk
will be slower. [flat-files.md](flat-files.md#where-buckets-have-split) has 60 GB.

Restart and memory hardly grow, as intended. CPU does, because every bucket has split three or four times
and the hashes of those parts are on disk. The first attempt took 1,143 µs and managed 1,900 a second: parts were
keyed by depth first, so each step down missed the cache. Keying them by bucket fixed that. They are still read
twice, to find a leaf and to hash it, and that is 160 of the 385 µs.
