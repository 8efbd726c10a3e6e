# A replay guard whose cost does not grow

**Problem.** The guard had one Bloom filter of 4 MiB for each 70 minutes of ids. At 10,000 transfers a second it passed 69% of new ids after half an hour,
and each of those cost 34 µs in Pebble. A start also read every id of the last two segments twice: to count them, and to fill the filters.

## Options

| Design | Memory for 36 million ids | A start | Why not |
|---|---|---|---|
| A larger filter for each segment | 108 MB, for two segments, at any rate | Reads every id, or a saved copy that must be trusted | Its size has to be guessed an hour ahead |
| Fingerprints in a hash table | 220 to 290 MB | The same | Half of a node's memory |
| **A filter for each 4 s of expiries** | 2 to 3 bytes for each live id | Reads an hour of headers | Chosen |

Only the last was built. An id is a hash of the expiry, so a transfer can repeat only one of the same expiry, and the index of expiries already holds the ids in that order.
So a filter can be read from one range of rows when it is first wanted, can grow with its own ids, and can be dropped when its time has passed.
Transfers that live for a minute cost six minutes of filters, and not 140.

An absence has to be vouched for, since a checksum cannot show that a row is missing. Each block now stores a tally of its expiries, which must add up to its header's count.
A span that is read must have as many rows as the tallies say. A store of `8cc7da15` has no tallies, so until an hour after the upgrade a start counts the rows themselves. The format is unchanged.

Clients who wait ask about transfers that *are* there, which no filter helps. The ids of the last eight blocks are therefore kept in memory.

## What it gains

`bench import --state-mb 500 --blocks 100`, with and without `--aged-rate 10000`, on four cores of a busy machine:

| | Fresh | With 36 million live ids |
|---|---|---|
| Processor time a transfer, µs | 46.6, 46.0 | 58.2, 84.1, 72.1 |
| Of which the guard, in the last run | Under 0.3 | 1.0, nearly all of it reading filters after the start |
| Of which the gaps of expiries, five to ten for each transfer here | Under 0.3 | 3.5 |
| Of which compactions | 2.5 | 21 |
| A restart, s | 0.16 | 0.63, 0.31, 1.04 |

The old guard took about 150 µs aged against 50 fresh, on 2 GB. What still grows is the rewriting of the index of ids, which [writing-less.md](writing-less.md) has not ended.
Some of that is debt, since the bench writes its hour in three minutes.

## What it costs

If payers spread their expiries over the whole hour, the first block after a start reads every live id, side by side on all cores. If all name the same 4 s, one core does.
