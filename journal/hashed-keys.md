# Hashed keys: a payer does not choose an account's place

## The problem

The tree was ordered by address, and we had argued that an update is bounded by 64 rows and 256 branches. It was, but the
bound was no use. A payee needs no private key, so the audit paid 4,096 clusters of 65 neighbouring addresses, each at the end of
a private path of some 170 levels. A transfer to one then cost 100 times the usual, and 17 slots of 62 finalized (B4).

## Options

| | Why not |
|---|---|
| Skip levels at which one side is empty | One more paid account makes each level real, so a cluster costs four times the fees and nothing else |
| Let a leaf grow without splitting | The cost moves from branches to rows, and has no bound at all |
| Place accounts by a hash of the whole address | A genesis could no longer be written in order: 49 million keys would have to be sorted at once |
| Keep the 20 bits of the bucket, and hash the rest | Gives the attacker 20 levels for nothing |
| **Keep the first byte, and hash the rest** | Gives it 8. A genesis is sorted a 256th at a time, 8 MB at 2 GB |

## What an attacker can still buy

`BenchmarkGroundClusters` updates one account in each of 4,096 clusters, on three cores. It pretends that any key can be found.

| Bits that a cluster shares | Hashes to find them all | Time | Against ordinary |
|---|---|---|---|
| None | None | 22 ms | 1 |
| 32 | 2^30 | 73 ms | 3.3 |
| 48 | 2^46 | 110 ms | 5 |
| 64 | 2^62 | 188 ms | 8.6 |
| 240, which used to be free | Out of reach | 590 ms | 27 |

These are for the state alone, from files in memory. Putting all the clusters in one bucket, so that one goroutine hashes
them, was no worse for the same work: 45 ms at 2^30, and 130 ms at 2^54.

## What it costs everyone else

`bench import` at 2 GB, with 240,000 transfers on three cores of a busy machine, alternately, in transfers a second:

| | Runs | Median |
|---|---|---|
| As audited | 33,600, 28,900, 34,300 | 33,600 |
| Just before this change | 31,900, 26,300, 34,300 | 31,900 |
| With it | 34,200, 36,800, 33,300 | 34,200 |

The difference is within the noise. Building a genesis of 2 GB now takes 14 s, where it took 7.

The state no longer knows the addresses of its accounts. Nothing listed them: a snapshot carries keys, and feeds come from blocks.
