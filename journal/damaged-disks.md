# Damaged disks: finding what is missing, and surviving a bad block

## The problem

The audit flipped one bit near the end of Pebble's manifest. The engine opened at the head, called 95 finalized
transfers `rejected`, and applied 95 more a second time (C1). Pebble takes a damaged record for the manifest's end,
forgets the tables that it names, and still replays the newest log: a hole in the middle of history. Balances were safe,
since each is hashed up to the root. The index of ids was not, and both verdicts rest on a row being absent.

The audit also flipped a bit in an old block. Any client who asked for it then ended the engine, at every start (C2).

## Finding a hole

| Option | For | Against |
|---|---|---|
| Read the manifest strictly before Pebble does | Small | A damaged last record looks like a torn one. Misses a log that a backup skipped |
| A stored tally for each segment of ids | Catches one lost row | A hole takes the tally with its rows, and the two still agree |
| Check a bucket of ids at every absent read | Just as balances are checked | A payer can grind ids into one bucket, and make each read scan them all |
| **Count commits**: each sets its number, and merges 1 into a sum | Covers every table of both stores, whatever lost the commits. Two small rows a commit | Sees whole commits only |
| **Count a segment's rows against its headers' `TransferCount`**, once for each start | Rests on the chain and not on our own notes. Stores nothing | Only the ids. The first question about an old hour reads all of its ids |

We took the last two. Once for each start is enough, because Pebble decides which files it has only when it opens.
The indexes of accounts, expiries and stake requests have the count of commits and the checksums. Losing only the *newest*
commits is not detected. Refusing such a store would not help: the remedy is to delete it, which loses more.

## Surviving a bad block

Writing the block again does not mend one of Pebble's tables, since the next compaction must still read the damaged
row, and fails for ever. We could have kept bodies in files of our own, with a second order of syncs to get right. Instead
Pebble keeps them in its blob files, which compactions do not read. Headers and indexes stay in tables, so damage to
them still stops the engine. So does damage to a block in the consensus store, which holds only the last hour or so.

## What the tests found

With one bit flipped at each of 2,000 places, and each kind of file given an equal share, there was no wrong answer:

| File | Engine: right | stopped | Consensus: right | stopped |
|---|---|---|---|---|
| Blobs | 200 | 0 | | |
| Rows of accounts | 0 | 200 | | |
| Tables | 7 | 193 | 8 | 192 |
| Logs | 163 | 37 | 161 | 39 |
| Manifest | 50 | 150 | 66 | 134 |
| Options | 192 | 8 | 195 | 5 |

"Right" includes a store that came back a little older, and a block that was supplied again. The test reads everything, so
it finds damage that a node might not meet for months.

On the way:

- Pebble 2.1.7 panics when a blob file's footer is damaged, and again when a blob file cannot be written. `disk` steps round both.
- When a checksum fails, Pebble looks for the flipped bit by trying each of the first 40 KB against the whole row. By
  arithmetic that is over a minute for a full block, so bodies are cut into rows of 16 KB.
- We guessed that the flips would find the hole at once if the new checks were turned off. They did not: in a short chain
  the lost stretch held some balance or a peak of the ancestors, and the start failed for that. The test's chain is now
  shaped so that it holds neither, and with the checks off it fails.
