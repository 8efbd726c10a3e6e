# Accounts in flat files

**Problem.** `bench import` missed its must, 30,000 transfers a second at 100 µs, on the slower of our two machines,
and at 60 GB it cost 414 µs: 0.4 of a core at 1,000 a second, where a whole node may have 0.25.
[import-speed](import-speed.md) had found why. A read that misses Pebble's block cache costs 13 to 45 µs, and a
`pread` 3; a split bucket paid that at several steps, twice.

## The options

| Option | Why not, or why |
|---|---|
| Pebble's value separation | Blobs are read through the same cache. Not tried for leaves |
| Genesis in flat files, and changes in Pebble | Fast only while fresh: every busy account ends up in Pebble |
| Flat files under changes held in memory | At 60 GB, 30 KB is rewritten for each changed account (arithmetic) |
| bbolt or LMDB | They map their file, so no test could cut the power, and nodes could not share a genesis |
| **Flat files in two or three tiers, with their log and their list in Pebble** | About 3 KB for each changed account at 60 GB (arithmetic). Built |

That is a storage engine of our own, which we had declined before. Three things make it bearable. It is small:
[`rowstore`](../internal/execution/rowstore) has rows of one width, no cache and no recovery of its own. **It is not
trusted**: every leaf that is read is now hashed up to the root, so its bugs can stop a node but cannot move money.
And its tests fail when they should: we removed five syncs and the sweep of stray files, one at a time, and each
was caught. Roots and chunks did not change, so the old and new programs import the same blocks.

## At 2 GB

`bench import --seed 1 --dir DIR`, alternately, with every answer checked. The baseline is `e94eb56`. The new
benchmark also checks the signatures of several waiting blocks at once, as a range sync does; that moves work, and saves none.

| | Transfers a second | CPU, µs | Resident, MB | Restart, s |
|---|---|---|---|---|
| Xeon at a load near 20: baseline | 16,900, 16,100, 18,000 | 141, 146, 141 | 557, 561, 562 | 0.7 to 0.9 |
| Now (`e2fb005`) | 35,700, 35,400, 41,200 | 80, 84, 64 | 310, 311, 319 | 0.5 to 0.6 |
| A quiet EPYC VM: baseline | 27,700, 37,100, 33,600 | 89, 71, 78 | 550, 543, 537 | 0.5 to 0.6 |
| Now | 51,500, 53,700, 52,600 | 58, 58, 59 | 299, 293, 298 | 0.4 |

The must is met on both, and the aim of 85,000 at 45 µs on neither. The EPYC is not steady: three more runs of this
code gave 36,700 at 68 µs, 63,400 at 48 and 60,800 at 50. On the Xeon, sharing its cores with test runs, it gave 31,200 at 85.

**After long use.** `--aged-accounts N` first changes N random accounts and changes them back. After 6 million
the shards have been through the whole cycle, up to rewriting their largest file. On the EPYC that gave 53,100 at 59 µs,
and after 4 million 66,700 at 48, against the baseline's 23,800 at 115 after 6 million. These are single runs.

## Where buckets have split

`bench import --state-mb N --blocks 100 --seed 3`, on the Xeon, one run each.

| | Transfers a second | CPU, µs | Resident, MB | Restart, s |
|---|---|---|---|---|
| Baseline, 63.7 GB | 4,850 | 414 | 686 | 1.4 |
| Now, 7.3 GB, after a million changes | 27,600 | 107 | 328 | 0.3 |
| **Now, 62.7 GB**, after five million changes | 23,900 | 128 | 335 | 0.5 |
| The same store and blocks again, in a new process | 24,600 | 122 | 304 | 0.4 |

The large states have 1.49 billion accounts, and every answer was checked. So thirty times the state costs one and a half times the CPU, and no more memory or
time to restart than 2 GB does. The machine had the memory to cache all of it.

## Steps, and wrong guesses

| Step | On the Xeon, at a load above 40, where the baseline took 152 to 165 µs |
|---|---|
| Flat files, no cache of leaves, write buffers of 8 MB (`ebcea0f`) | 96 µs and 422 MB, one run |
| The tree in memory only to depth 16 (`644b25e`) | 100 to 105 µs and 285 MB: **the must was missed again** |
| A leaf hashed again only from its first change; searches that spread from a guess; buffers of 16 MB; level 0 compacted at four layers (`a790cea`) | 85 µs and 308 MB, one run |
| A cache of all buckets (`dd28424`), dropped | 79 µs and 373 MB, side by side with that. On the EPYC it saved 0 to 3 µs |

- We guessed that a smaller tree would be faster too. On the EPYC it cost 1 to 8 µs, and saved 76 to 107 MB. We kept
  it: at 1,000 a second that is under a hundredth of a core.
- Small write buffers looked free once the accounts had left Pebble, but the indexes were then compacted for 11 µs.
  Now it is 3 to 5. Each layer is one more for a finalized read to search, which we did not time, so we stopped at four.
- Cutting Pebble's tables at key prefixes, and blobs for block bodies, again showed nothing beyond that.
- A crash test of the new files found an old fault. Pebble syncs its directory once for a new manifest and the marker
  that names it, so a power cut during any start could keep the marker alone. `disk` now syncs between them.

**Why not 45 µs.** In the profile of the Xeon's best run, reading and checking takes 25 µs (8 of it `pread`), signatures 14,
the new root 8, flushes and compactions 5, and the commit 3. Only 2.6 to 3 cores are busy, since one block must commit
before the next reads. Signatures would need vector code that our library lacks.

## What it costs elsewhere

- A snapshot is written twice: into Pebble as it comes, and then in order. `bench catchup --case empty --blocks 50`
  took 26 s in all at 2 GB on the EPYC.
- A flush rewrites a shard's largest file once the changes above it come to 2 to 4% of it. Nodes that share a genesis
  stop sharing that file then, which for a state of 100 MB is after about 100,000 transfers (arithmetic).
- Filler accounts are spaced more evenly than real keys, so the benchmark never guesses a place wrongly. With random
  keys a test counts fewer than 1.1 reads a row.
- Every figure is with the files in the kernel's cache. On a cold disk an account of a 60 GB state takes one or two
  reads, of its leaf and of its bucket's parts. That was not measured.
