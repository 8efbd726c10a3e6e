# Spare copies of blocks

## The problem

Since [bodies stay in the engine](bodies-stay-in-the-engine.md), a large block was in the engines' stores, and whole only in the consensus stores of its proposer and of one node in 16.
Those keep about 2,300 blocks and no mined one. So a fault that every engine shares, such as a restore of last night's backup, lost final blocks for good:
[if it went back half an hour](bugs/record-3-a-restore-on-every-node-lost-final-blocks.md), [if one consensus store went too](bugs/record-2-one-spare-copy-among-four-nodes.md),
or [even with neither](bugs/known-K4-an-early-block-had-no-spare-copy.md).

We wanted three copies at least, for as long as history lasts, mined blocks included, within `history_gb`.

## Options

| Option | Why not |
|---|---|
| Keep the consensus stores' copies for a week, on three nodes or more | Not built. It cost 5.6 µs and 547 bytes written for each transfer before blinding. It has no mined blocks, and a legacy node has no consensus process. The engine client replays only an unbroken beacon chain, which a checkpoint cuts. And it needs a new format, and a new request that peers of `b180da5f` would neither make nor answer |
| Draw three or more keepers for each block | Not built. A node must know how many others there are, which have upgraded, and which are still up a week later. One with 16 peers among 1,500 must then find the keepers of each block |
| A second Pebble store in the engine | Not built. It writes each byte twice, takes memory for its tables, and stops the process when it finds damage |
| Have `node restore` keep the newer blocks of the store that it replaces | It does nothing for a deleted store, a disk's snapshot or a bad release |
| **Every engine appends every block to plain files** | Chosen |

With a copy on every node, nothing is drawn and nothing is searched for. The way back is the engine's ordinary catching up, backwards from a hash, with the files as its first source.
The same two requests serve them to peers, so an engine of `b180da5f` gets them unchanged. No store and no protocol has a new format. The one node in 16 is gone.

The price is disk on every node, where three keepers would have cost a large network almost none. And the copies share a machine, a process and by default a disk with the store.
They guard against what strikes stores. Other nodes guard against the rest.

## What it costs

`BenchmarkPut`, with 4,000 transfers a block, three runs on a busy shared machine: 242, 260 and 242 ns and 176 bytes a transfer, and 1.0 to 1.2 ms for a sync.
That sync runs beside the store's, before a vote for a large block and before a block is called final.

Four real nodes on two cores of that machine took 120,000 transfers, in turn with `b180da5f`. Figures are for one transfer at one node. The differences in processor time are within the runs' spread.

| Before, after | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Engine, µs | 22.9, 24.9 | 24.5, 22.7 | 22.6, 26.4 |
| Consensus process, µs | 8.1, 8.9 | 8.7, 7.6 | 8.2, 9.3 |
| Bytes that the engine writes | 774, 960 | 774, 958 | 785, 959 |
| Bytes that the consensus process writes | 140, 122 | 147, 102 | 143, 116 |
| Bytes kept in spare copies | 0, 178 | 0, 178 | 0, 178 |
| The median wait for 2,000 transfers, ms | 256, 272 | 257, 253 | 254, 260 |

An ordinary week keeps 12 GB more, so the default node needs 161 GB where it needed 149. The copies count towards `history_gb`. So under a load that fills the budget, history is 37% shorter:
33 hours at 1,000 transfers a second, where it was two days. An archive needs up to `history_gb` more.

## What we nearly got wrong

- **Trusting the copy.** The engine skips the signatures of a body that it finds in its store. A store may be put back because its release let bad signatures pass, so those of a spare copy are checked again.
- **Pruning with the history.** A node that takes a snapshot drops its history. If all did so in turn, last night's backup would join nothing. The copies go by age and by the budget.
- **An engine that lagged.** Headers are walked back from the newest final block. If the last few are only in consensus stores, the walk never reaches the copies, and the consensus process
  will not replay to an engine that is over 2,048 blocks behind. So the files also mark finality, and the engine goes as far as its own mark. The mark names the beacon genesis, or a home that had left a wrong one would go back to it.
- **Upgrading.** An upgraded home has a history and no copies, so they are made from the store, newest first, with a fifth of a core. That stops at 90% of the budget, or it would prune history to make room for its own copy.
- **A small disk.** `engine/` may be a mount of its own, with the home and its signing record on a small one. So the copies give way under 2 GB free, and a failure to write them stops nothing.

## Tried on real processes

One upgraded node and three of `b180da5f` had every engine's store put back by 2,400 blocks and 59 eras, to copies from before the upgrade. All four had every payment final again after 6.3 s, and the chain went on. That was one run.

A week's gap was not played. By reading, such an engine first spends 20 s looking for a snapshot, and a test plays that path with a gap of 1,100 blocks.

## Limits

- A damaged head of a record hides the rest of its file, which is 256 blocks at most, until they are copied again from the store. Old files are not read unless they are needed, so such damage can lie unnoticed.
- If every store is emptied, and not put back, the copies help only while they reach back to genesis. They hold no balances.
- Earlier releases do not read them. If every node goes back to one and restores a backup, the blocks are kept, but one node must run this release to serve them.
