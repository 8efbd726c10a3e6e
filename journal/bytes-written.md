# Where the bytes written go, and why they were not cut

**The problem.** The audit found that a day at 104 transfers a second adds 2.9 GB, and writes 45.

**It depends on who pays whom.** With the lab's load, 4,000 payers and 40,000 merchants on 2 GB of accounts, a node's two processes wrote
325 MB in their first 22 minutes, by the kernel's count. That is 21 GB a day, of which the consensus process wrote 8, and it will rise a little as compactions deepen.
The worst case is payers and payees drawn evenly from all 50 million accounts. We ran that through a real chain and store on a fake clock, for 8 to 18 hours of blocks, and counted the
engine's writes by kind of file. The figures are the means of hours 4 to 8, as GB a day.

| | Accounts' files | Pebble's tables | Its log, and bodies | In all | Price |
|---|---|---|---|---|---|
| As it is | 35 | 13 | 7 | 55 | 5.9 reads of accounts for each transfer |
| Tiers of accounts 12 to 24 times apart, not 24 to 48; and a larger base level in Pebble | 25 | 12 | 7 | 44 | Not measured |
| Tiers 6 to 12 times apart | 15 | 13 | 7 | 35 | 7.6 reads, 2% more processor time, and 6% more disk |
| That, and Pebble's level 0 compacted at 16 layers, not 8 | 15 | 8 | 7 | 30 | Also twice the layers for a scan of history to read; not measured |

We had guessed that Pebble's compactions were most of it. They are a quarter. Most is the accounts' largest files, each of which is rewritten once the changes above it
come to 2 to 4% of it. That ratio is also what keeps a read to two or three files.

**Nothing was changed.** Every cut that we found buys writes with reads. Writes of 55 GB a day are 0.6 MB a second, in order and in the background, and 20 TB a year, which an ordinary SSD bears for many years.
Reads are in the way of every block, and a node with 60 GB of accounts makes most of them from the disk. If writes ever matter, as on flash cards, `tableRatioMin` in `rowstore` is the setting,
and changing it needs no migration.
