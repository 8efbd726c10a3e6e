# History with a budget

**The problem.** By default nothing was pruned, so a disk grew by 1.1 TB a year. A node that lost its disk lost its history for good.
An archive that had been down for three hours did too, because it then took a snapshot, which replaces everything. And there was no
way to copy a running node.

## The window

| Option | Why not |
|---|---|
| A window of time alone | Full blocks are 200 times the ordinary load, so anyone who pays the fees could fill every disk in hours |
| A count of blocks | The same, and it means nothing to a merchant |
| Prune while the store's files are over a size | Files shrink only when a compaction comes by, so it would go on pruning long after the budget was met |
| Keep a running sum of the blocks' sizes | A new record, which reorgs, snapshots and backfills must all keep right |
| **Seven days, cut short while Pebble's estimate of the live keys is over 60 GB** | Chosen. It keeps no state |

A week is 21 GB at ordinary load. It is far more than a peer needs: one that is over 2.7 days behind takes a snapshot of 60 GB anyway, and a snapshot
is kept for its reader for a day at most. The least window fell from two hours to 70 minutes, and a rule took the place of the margin:
pruning never cuts under the hour before the newest snapshot. The consensus store already kept only 2,048 blocks.

**It levels off.** We ran 18 hours of chain at 104 transfers a second through a real store, with a window of six hours. Pebble's files were
915 MB after 6 hours, 1,017 after 9, 1,048 after 12, 1,043 after 15 and 1,042 after 18. The estimate of what is live was about 13% under that,
since it leaves out the logs.

## Archives

| Option | Why not |
|---|---|
| Never take a snapshot: replay from genesis | It needs no new code, and it alone gives past balances. But the node serves nothing for days. It stays as a setting |
| Headers first, then bodies from many peers at once | Quicker, but it is a second catch-up engine for a job that nobody waits for |
| **Take a snapshot, then walk back by parent hashes in the background** | Chosen. Each block proves itself, and `From` in the store is the only cursor |

Going down, a subtree of ancestors is completed by its first leaf and not its last. A receipt needs the subtrees to the left of its block,
so fetched blocks give receipts only once genesis is reached. Three things would have gone wrong quietly:

- Indexing an old block made a Bloom filter for its segment, which pushed out one of the two that the replay guard uses. Old blocks now make none.
- A node that pruned and then became an archive would have given wrong past balances, since fetched blocks do not say what they changed.
  Balances still begin where they did.
- Archives may be too few to be among 16 peers, so each round also asks four other hosts. Turns are timed, so a slow liar takes only its share.

## Renewing a receipt on any node

A node that began from a snapshot lacks the hashes. Fetching them all is 1.3 GB for each year, for a rare request. So it asks six peers for the one
path, and checks it against its own finalized header. Pruned nodes keep the hashes, so this needs no archive.

## Backups

Pebble's checkpoint does not know the files of rows. So their removal waits while it is made, and all of them are linked afterwards: any that
it does not list are swept at the first start, as after a crash. The engine only holds the checkpoint, for as long as the command's connection
is open, and the command does the reading.

We weighed backing up the keys with an old record of what was signed, and relying on the wait at each start. That is safe only if the old
machine is dead, which is just what an operator in a hurry gets wrong. So a backup has no keys and nothing of the consensus process.

## Formats

A migration is a function that makes one batch and returns a cursor. The batch, the cursor and the new format's name are committed together, so there
is no state between steps to get wrong, and an old release refuses a store from the first step on. Copying into a new folder and renaming it
would be simpler still, but needs an archive's disk twice over.

The first real one packs the tree of ancestors, which is the only part of a pruning node's ledger that grows for ever. It had two rows for each
block, about 4 GB a year, and pruned blocks now leave 32 bytes each, 1.3 GB a year (both by arithmetic). The eras' proofs add 0.4 GB a year to each store, with 1,500 validators and a quiet set.
