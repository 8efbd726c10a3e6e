# A genesis that names its state, and an export to fill it

**The problem.** A genesis listed its accounts in JSON, up to 4,194,304 of them. At that size signing took 38 s and 2.8 GB, and a restart 39 s.
The ledger that the chain is meant for has 1.5 billion. Nothing listed a running chain's balances either, so the runbook's remedy for a lost third could not be followed.

## The genesis

It gives a root, a count and a supply, under a new domain of the chain id. Listed accounts and filler stay, because old files must keep their ids.
A genesis has one or the other. A mixture would make block 0's root differ from the one that people compare.

| How a node gets the state | |
|---|---|
| Before the chain opens, as a listed genesis is built | Not built. The API would be silent for hours, and a node that joins years later would need 60 GB that nobody keeps, only to replace it |
| **The chain opens at block 0 with no accounts** | It refuses blocks as one that is backfilling does. Catch-up then has one more duty, and a latecomer skips straight to a finalized snapshot |

The state file answers the same question as a peer, "the first chunk in this subtree", so one importer verifies, resumes and installs both. That writes
the rows twice, which a loader of its own would not. It happens once for each node, and a damaged file is made up by peers with no further code.

## Sorting

| Option | |
|---|---|
| Sorted runs, and a merge | Not built. 1,500 runs cost 11 comparisons a row on one core, and no disk is freed until the end |
| **Radix parts on disk** | Keys are hashes, so 1,024 parts are even. Each is counted into buckets in memory, and freed once it is written |

A key's first byte is its address's, and an export's keys could be anything. So a part that is too large is divided again, from the first bit at which its keys differ.
At first the sorter was to hash its own parts. That is wrong below depth 20, where a part's parent may be a leaf. The file's writer cuts chunks from the sorted stream instead, by looking 32,768 rows ahead.

## The roofline, and each gain

The machine's SHA-256 does 1.23 GB/s, which is 52 ns a block, and its disk takes 1.7 GB/s.

| For each row | ns of one core |
|---|---|
| Hashing: one block for the key, and about 0.9 for its leaf and branches | 100 |
| The kernel's copies: 71 bytes in, 48 out and in again, 40 out. This is the measured system time | 67 |
| Sorting: three moves of 48 bytes, and a count. An estimate | 40 |
| Reading 71 characters, at two cycles each. An estimate | 60 |

That is 270 ns, or 18 s for 200 million rows on three cores. Writing their 17.6 GB would take 10 s, so the processor is the limit.

| 20 million rows | Wall, s | Processor, s |
|---|---|---|
| The first version, under a profiler, once | 17.2 | 43 |
| Addresses read by tables, likewise | 9.2 | 19.5 |
| The same, later, with no profiler | 6.9 to 7.7 | 15.8 to 17.6 |
| One pass over an address in place of three, run alternately with the row above | 6.0 to 7.5 | 13.1 to 16.7 |
| Chunks hashed beside the writer, not by it | 5.3 to 5.7 | 12.9 to 14.1 |

The guess was that hashing and sorting would dominate. But 64% went to decoding addresses, which searched the alphabet for each character and then encoded the result again.

200 million rows took 49 s, which is 8.6 to 9.3 times as long as 20 million, and **2.7 times the roofline**. An earlier run, whose cores were shared with a test suite, took 176 s. What is left is spread thin. The largest piece, about a fifth, is
`encoding/csv` and its string for each row. A second parser for blocks with no quotation marks would save that, and was not built: it is ten seconds, once in a network's life.

Memory is worst when parts are nearly as large as may be sorted. Keys crowded into parts of 1.5 to 2.5 million, where 1.5 billion accounts would give 1.46 million, took 704 MB.
An engine that was killed 11 times while it loaded 20 million accounts ended with the right root and supply.

A node answers within a second of a restart at either size, and serves only once the consensus layer vouches for its head. That took 3.4 to 3.7 s more with a quarter of the stake, at 200 million.
It took 18 and 20 s with half, at 20 million, since the restart then stalls finality.

## The CSV

The file is cut into blocks at line ends that follow an even number of quotation marks, and `encoding/csv` parses those side by side.
Hex is a key only under the heading `state_key`: a column of public keys would otherwise import cleanly, and lose all the money.
`1,234` is refused even if other rows show the sheet's convention, since those may lie gigabytes away.

## The export

| Option | |
|---|---|
| The engine streams it | Not built. In a long stall the finalized state has left memory, and a stopped node could not export |
| **The command opens a checkpoint, as a backup does** | It undoes the unfinalized blocks in a fork, with the code that rebuilds a snapshot |

The ledger knows only the staking account's total. Owners are in the consensus layer's registry, which is kept only for its last finalized block. So the export reads that first,
and takes the engine back to its block. It fails unless the claims and the waiting deposits empty the staking account exactly, and the rows add up to the genesis's supply.
It copies rows without knowing whose they are, so any kind of row whose key does not depend on the chain id carries over.
