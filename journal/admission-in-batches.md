# Admission in batches

## The problem

The mempool read each new payer's balance on the caller's goroutine, one at a time, and took its lock four or five times for each transfer.
With reads of 1 ms, and three for an account, one caller could admit 330 new payers a second. A block that came during a read made it begin again.

## The design

A batch of up to 1,024 goes through each step together: the ids, one look for copies, one call for all the payers whose remembered floor is too low, one batch of signatures,
one look in the replay guard, and one taking of the lock to give places. Calls run side by side, since none holds the lock while it reads or verifies.
Clients' transfers, relayed ones, and those that return from the log share that path. Audits and reviews read in batches too.

A block that comes during a read no longer repeats it, which on a slow disk might never end. What the block spent is taken off the balances, and only payers who then seem short are read once more.

While a block's transfers leave, the lock is let go after each 1,024, so a builder or an importer waits for a millisecond or two and not for the whole block.

The pace, the memory of ids and the default size are multiplied by the machine's scale, which [the runbook](../docs/runbook.md#memory) defines.

## Measured

`BenchmarkFlow`, on four cores of a busy AMD EPYC with AVX-512 IFMA: 262,144 transfers from 229,000 payers, in batches of 512 from four callers, with a ledger that costs no processor time.
It covers admission, listing for a builder, leaving in a block, and the log. Each cell is the range of three runs, in turn.

| | Before | After |
|---|---|---|
| Signatures alone, µs of processor time | 4.3 to 5.1 | 4.3 to 5.0 |
| A relayed transfer, with its signature | 8.9 to 10.5 | 8.2 to 10.2 |
| A client's, with its signature and the synced log | 19.1 to 20.9 | 17.0 to 18.8 |
| Relayed transfers admitted a second | 293,000 to 374,000 | 306,000 to 383,000 |
| Clients' | 138,000 to 155,000 | 156,000 to 184,000 |
| Relayed, if an account takes 3 ms and each call has 32 reads in flight | 330 for each caller, by arithmetic | 43,000 |
| Listing for a builder, µs for each | 0.13 to 0.25 | 0.14 to 0.17 |
| Leaving in a block, µs for each | 1.0 to 2.0 | 1.0 to 1.9 |

So fewer takings of the lock gained little by themselves, and nothing beyond the noise for relayed transfers. The gain is in the reads.

## The roofline, and what did not help

Beside its signature a relayed transfer takes about 4.5 µs, and a client's 13. About 2.5 of those are cache misses in maps, some fifteen for each transfer. Of a client's, 2.2 are Pebble's flushes
and compactions, and most of the rest is its write-ahead log, copying and garbage. The floor is perhaps 1.5 and 4.

- **Touching a batch's keys first,** so that the misses overlap, gained nothing with Go's maps: 0.76 to 0.89 µs for leaving in a block, against 0.78 to 1.2.
- **One flat table with explicit prefetching** might save 2 µs. It was not built: that is 4% of a transfer's budget, for a hash table of our own.
- **Plain segment files in place of Pebble** might save 4 µs for a client's transfer, but would need their own guards against damage, and backups. Not built.
