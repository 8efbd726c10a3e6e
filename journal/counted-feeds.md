# A feed that costs what the shop sells

A proved feed read every block: 2 GB a day at 104 transfers a second, 16 GB at the peak, and 48 GB for a month's statement.
The ledger could count an account's entries, but nothing used the count, and its encoding had a flaw.

## The flaw

A counter's key was a name of 24 bytes and then its number, and its row held 1. With 2^92 hashes an account could pass for one, and a block then made money.

| Remedy | Verdict |
|---|---|
| Shorter numbers, over several rows | It raises the work to 2^108 or 2^116, and takes more rows and deposits |
| A short tag, and no payment to a key that has it | Rows from before version 3 could have the tag, and the first release would not refuse them |
| Make a collision harmless | Undoing a block must be exact too, and that needs a scan of the draft that no real chain would exercise |
| **A tag of 16 bytes, and the number as the row's value** | Chosen. No account has the tag short of 2^128 hashes, under any version |

We had turned that down because every sum of rows would need a second total. In fact three lines sum rows, and each now asks `Row.Worth`. A counter became an ordinary record,
which changes in place and reuses its account's leaf. Names are shorter, so with 2^60 hashes two of one's own accounts share a count. That makes no money, and only sends their feeds back to blocks.

## The earlier count

A list is whole if it has as many true entries as two counts differ by. Nodes prove only the newest state, so where does the earlier count come from?

| Option | Verdict |
|---|---|
| The merchant saves it with each cursor | Every cursor's format changes, and `find` and statements have none. They would read back to the day on which counting began, which needs an archive |
| A hash chain of entries in the state | A block could not be undone |
| Nodes store old proofs | One that caught up from a snapshot, or many blocks at a time, has none |
| **The state keeps the count before each day on which it rose** | Chosen. Any node proves it, and a reader keeps nothing new |

The price is 40 bytes of state for each day on which a counted account has an entry, for good: 580 MB a year for 40,000 shops that sell daily. It is no cheaper for an attacker than paying new addresses.
A week would cost a seventh, but an ordinary node keeps only a week of blocks, and a reader needs the entries from the period's start.

## Waiting

A proof of the count is about 4 kB, so asking for one each block would be 1.4 GB a day at 250 ms. The call is a long poll instead, and a block wakes only the accounts that it names.
The client keeps one open at every node, since a liar can be silent. At first it also asked for the node's status before each poll, and a day took 10.6 MB where it now takes 4.5.

When no node proves a count, a feed falls back on blocks. It first did so too if no node gave its status at the start, which happened once when 2,500 feeds began together on busy cores. It now waits.

## Figures

`go test ./internal/execution/httpapi -run Measure -measure-feeds N` has N transfers in each block. One node and all its clients shared three busy cores, over loopback, with a small state in memory and one validator.
A full state and 1,500 validators add about 3 kB to each proof of a count. No time includes the wait for a fresh block, which is about 3 s.

| | Result |
|---|---|
| A day's feed, with 100 sales and four nodes, and HTTP's headers | 4.5 MB |
| A month's statement, with 3,000 sales in as many blocks of 250 | 3.4 MB, in 1.3 to 1.8 s |
| The newest 1,000 of those in TypeScript | 0.75 to 1.1 s. When it went back by doubling, and did not leap, it took 1.7 to 2.2 s |
| 2,500 feeds at the peak, with a block every 250 ms: the p99 from finality | 57 ms, and 126 ms in 20 s during which every connection was cut |
| The same with a block every 2 s | 192 ms, and 214 ms |
| Starting 2,500 feeds at once | 4.2 to 7.7 s |

No payment was missed. The floor for an entry is its header, two paths and its terms, about 1.4 kB, and we are at it. A statement's time is the node's: it decodes and hashes each block that has an entry,
so it grows with the size of blocks. Storing the upper levels of each block's tree would end that.

## Webhooks

A schedule shared 640 places among servers, URLs and accounts, and each rule that we added left a way for hung handlers to delay sound ones. Now each account has a worker, and nothing is shared.
A worker has a goroutine only during an attempt. The price is a socket for each account whose handler hangs, and that a shared URL can be called for all its accounts at once.
