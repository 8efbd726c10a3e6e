# Proving balances while sealing

## The problem

The state took two fifths of a following node's time. It read and hashed a payer's leaf for the mempool, hashed it again
from a cache for the block, read it again if the wait had outlasted the cache, and hashed it once more for the new root.

Nothing had measured a state of 60 GB, where each bucket is split into some 32 leaves. So `bench import` got a *slice*: the accounts
whose addresses begin with one of 8 bytes, which are 1.9 GB with the buckets, leaves and file sizes of 60 GB. There the old code took twice
as long as at 2 GB, and four times as long with cold files. A slice flatters both versions, since a block's accounts share 2,048 tips and not 65,536.

## What changed

- The mempool and the executor read one row, under its checksum. A flat table keeps it from admission to the block, and to the builder.
- Sealing reads each leaf once, proves all that the block has read, and hashes the new root. It finds its way down by counts alone, so every hash can wait for a batch.
  One code path serves plain, split, stuffed, splitting and merging buckets.
- A failed block, an overdrawn withdrawal and a transfer that seems unfunded are proved before the refusal. A transfer can be *admitted* on a wrong balance. Its block then stops the node.
- Gone: the leaf cache, kept leaves and their arenas, the reader in the background, and squeezing the caches in a backlog.

## The figures

Three runs of each version, in turn, on 32 quiet cores of an AMD EPYC. Turning AVX-512 off there changed nothing, so we take it to have none: **these are the path with two SHA streams.**
The versions are main before this work and after it, both before the indexes became sorted runs. Each run imports 40 blocks of 8,000 transfers with `--admit`. The first two rows ran side by side with others.
The time is the whole import's, with signatures and indexes, and without the relay or the mempool's tables.

| µs a transfer | Before | After | Ratio of medians |
|---|---|---|---|
| Processor, 2 GB, one core | 52.9, 50.5, 52.5 | 43.4, 44.8, 42.2 | 0.83 |
| Processor, a slice of 60 GB | 137, 101, 113 | 59.1, 59.6, 55.6 | 0.52 |
| The same, cold | 206, 210, 206 | 112, 111, 109 | 0.54 |
| The same, cold, on eight cores | 286, 318, 277 | 139, 131, 134 | 0.47 |
| Wall, executing and committing, 2 GB, eight cores | 8.6, 8.7, 8.2 | 10.3, 9.6, 8.8 | **1.12** |
| The same, a cold slice | 21.0, 23.8, 20.6 | 22.7, 22.1, 22.2 | **1.06** |
| Wall, building and committing, 2 GB, eight cores | 11.4, 12.1, 11.5 | 12.0, 10.6, 9.8 | 0.92 |

| `BenchmarkOnALargeState`, µs on one core | Before | After |
|---|---|---|
| A balance's proof | 27.0, 26.6, 25.0 | 19.8, 21.1, 19.0 |
| A balance | 11.8, 12.0, 10.8 | 10.4, 10.7, 10.0 |
| A transfer between two new accounts, committed | 36.3, 35.6, 34.0 | 30.3, 30.7, 27.6 |
| A bundle that pays and holds | 59.6, 70.9, 72.2 | 62.2, 65.8, 59.0 |

**At 2 GB we gained 9 µs where we had expected 22, and a block's own time grew by a tenth.** The mempool used to read the leaf, and now the block does.
The benchmark is also the old code's best case: its payers repeat, and each is admitted just before its block, so the leaf cache never missed. We have not compared whole nodes with this change alone.

With AVX-512 we have only single runs, on a shared and very busy AMD EPYC that has it. They gave 94 µs before and 30 to 48 after at 2 GB, and 208 and 52 on the slice. The load differed between them, so they are no ratio.
One run of the hashing alone, on that machine:

| ns | crypto/sha256 | Two streams | Sixteen lanes |
|---|---|---|---|
| A branch | 214 | 91 | 61 |
| A leaf of 48 | 1,912 | 932 | 630 to 830 |

## What each later step gained

| Step | Without, and with |
|---|---|
| Filters on small tables and on runs in memory, a second guess in place of a bisection, and fewer copies. They were timed together | 46.4, 45.6, 44.7, and 43.4, 44.8, 42.2 at 2 GB. 59.9, 62.1, 58.6, and 59.1, 59.6, 55.6 on the slice |
| While files are cold, the mempool's hint names the payer's parts and whole leaf too | A block's wall time on one core: 67.4, 67.1, 64.7, and 57.8, 58.2, 57.5. Processor: 115, 115, 113, and 112, 111, 109 |
| A builder sizes its lists by the parent block; a draft's flat table | Not timed alone. Executing a plain transfer allocates nothing, and a test holds that |

## Wrong guesses

- **That 32 goroutines would do for cold files,** since the kernel has hints. On a disk that takes none, 500 accounts took 79 ms where a test allows 30. There are 128. We did not measure what they cost beside fewer.
- **That a proved read could be an unproved one and then its proof.** That reads twice. The sealer now fills in the balance itself.
- **That six slow reads in a row mean a cold disk.** Warm runs on a busy machine sometimes spent a sixth of the state's time on hints, probably because one pause slows all the reads in flight. A threshold of 24 then missed a slow disk once in 100 runs. Now one slow read must begin after another has ended.

## Not tried, and why

| Idea | Why not |
|---|---|
| A follower skips the old hashes, since a matching new root implies them | A builder has no root to match, and nor will anyone once the root trails |
| Keep the quarters of each tip's buckets too | It spares 9 branches an account, under 1 µs, for 10 MB |
| Share the hash of a leaf's unchanged head | About 0.2 µs |
| Four times the fences in a file | It would halve the 7 to 9 KB read for a row at 60 GB, for about 10 MB. But older releases refuse such a file, and formats were to stay |
| Map the files | Their pages would count as resident, and faults could no longer be injected |

## What stands in the way

The floor of 6.5 µs assumed 1.3 µs for a read. On the busy machine a `pread` from the kernel's cache took 1.2 µs for 64 bytes, 3.0 for 4 KB and 4.2 for 8 KB, and a transfer needs two or three.
In a rehearsal there at 10,000 a second, reading, proving and sealing took 22 µs: 8 in `pread`, 1.6 in hashing, and the rest spread over searches and copies that look like cache misses. Signatures took 6.2.
So more lanes would gain nothing. Fewer reads would, and so would taking the seal out of the way between blocks.

The builder reads accounts, screens candidates and seals on all cores. Its execution is still on one, at about 1 µs a transfer.
The state and its files still allocate a few KB a transfer, in large lists: a block's changes, the copied pages of the tree, and merges.
On the slice an import wrote 3,200 bytes a transfer, against 1,300 at 2 GB, since each table is rewritten when a 24th of it has changed.

## How a root that trails would fit

Executing needs only the changed accounts of the steps to its parent (`unproved.go`), and no summary. Sealing needs only the draft's sorted accounts and the parent's tree (`seal.go`).

1. Split `Draft.Seal` in two. The first half sorts the accounts, and returns a view whose step has only them. It keeps those that were read and not changed, which must be proved too.
2. One goroutine seals such views in order, and fills in their buckets, parts, tips and root.
3. `View.Root`, `View.source` and `Store.Commit` wait for that. `readUnproved` does not, so the next block and the mempool go on.
4. `Draft.Prove` then waits for its parent's seal, and refusals stay proved with no other change.
5. The vote to finalize waits for the seal. A vote to notarize would rest on unproved balances, so a node with a wrong row under a sound checksum could cast one wrong vote before it stops.
