# Buckets that split, views that turn around, and no undo log

The [study](state-commitment-study.md) chose flat rows under a tree of buckets, and left questions open.
[Package state](../internal/execution/state/doc.go) describes the answers. These are the reasons.

## Bucket stuffing

The study feared that addresses could be ground into one bucket, at 2^20 tries each. It is worse: a payee
needs no key, so choosing one is free, and a bucket grows by a row for each minimum fee. After one full
block, every transfer that touched that bucket would hash 650 KB (arithmetic).

| Option | Why not, or why |
|---|---|
| Key rows by a hash of the address | Only brings back the 2^20 tries, about 0.15 s of one core for each row (arithmetic, from 155 ns a hash). Genesis could no longer be generated in order |
| Cap a bucket | A stranger could then make an honest address unpayable |
| **Split a bucket above 64 accounts, on the next bit** | The shape follows from the accounts alone, and an update is bounded |

The same rule carries the state from 2 GB to 60 without changing any rule of the chain. Paths are not
compressed, so 65 consecutive addresses do make one 250 branches deep. That costs whoever touches that
leaf about 230 more summaries read, hashed and written; compression would not lower the bound, since 256
well-placed accounts force the same depth. A test stuffs 20,000 accounts into a bucket and counts the work.

Counts are hashed into each branch. They cost nothing, since a branch still fits two SHA-256 blocks. With
them a chunk proves that it is the canonical one, an import knows its total from the first answer, and a
row that has gone missing is reported as corruption instead of read as an empty account.

## Restart

Saving each bucket's hash as a row, in the same batch as the accounts, doubles the keys that a block
writes. In return a start reads a million small rows, whatever the size of the state, and there is no
checkpoint to get out of step. Opening 39 million accounts took 0.63 s (1.2 s of CPU).

## Forks

The usual layers of differences go stale when the disk moves past them, and every holder must cope.
Here a change keeps its old value too, so a commit reverses the links that it crosses and no view ever
goes stale. A view holds no resource, and the garbage collector ends it. A property test commits views in
random order, ancestors and cousins included, and compares all of them with a map.

We planned undo records, at 48 bytes for each changed account. They turned out to be redundant: with no
virtual machine, a block and its outcomes determine the changes in both directions.

## Wrong guesses

- A pinned snapshot first kept its whole tree, since trees share structure and that looked free. After a
  hundred busy blocks nothing is shared any more: a heap profile showed 107 MB of trees where one takes 46.
  A snapshot now keeps only the pages above its chunks. (Since [flat-files](flat-files.md) a whole tree is 3 MB, and it keeps that.)
- For the same reason views do not hold their trees. The store keeps the last four, and derives any other
  from the committed one.
