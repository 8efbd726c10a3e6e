# A root that trails

## The problem

A header had the root of its own balances. So a proposer sealed its block before sending it, and the next proposer sealed that block again before building.
Since [balances are proved while sealing](proving-while-sealing.md), the seal is most of a block's work, and a block's own time was 6 to 12% worse than at `70e3f0b2`.

## The design

From version 4 a header has the root after its grandparent. Outcomes stay in their own block, so receipts are unchanged. No message and no store changes its format.

- **A seal is lazy.** Executing ends with an unsealed view, and whoever first needs the seal makes it: the consensus layer's `seal-payload`, a child's import, or the commit.
  A goroutine of its own would have needed a bound and a shutdown, and would have sealed blocks that were built and dropped.
- **A valid block's parent is sealed.** That is the only back pressure. It costs little, since the next header needs that root anyway.
- **The last two states are under no header.** After a start, a snapshot or a deep reorg, the node undoes two blocks to find them. It must arrive at the root in the tip's header, which checks the tip's state too.
  A table of roots would have needed a new format, and a run of finalized blocks computes only some of them.
- **A proof names the block that its balances are of,** two below the finalized one, whose header was in every proof already. A program that knows no better fails to verify it.
  Had the proof named the finalized block, such a program would have taken old balances for new. If the signers have retired, it is the header with the root that is renewed.
- **A snapshot stays at each 320th block,** and is offered once the header two on is final. The fetcher passes that header on its way down.
- **An export** undoes blocks to the last finalized one as before, and hashes its own root. Undoing two more checks that.

## What it gains

Three real nodes of two cores each, at 10,000 transfers a second with new payers, on 2 GB. The processor is a shared AMD EPYC with AVX-512 IFMA.
These are the engine's seconds in each call over 20 s, for each transfer that the call handled. The versions differ by this change alone.
**There is one run of each,** since the machine had no room for more. Every promise held in both.

| µs a transfer | Before | After |
|---|---|---|
| Building, at the proposer | 19.8 | 9.1 |
| Executing, at each follower | 14.5 | 5.0 |
| Filling, at each follower | 2.0 | 2.7 |
| **From one block to the next: those three** | **36.3** | **16.8** |
| `seal-payload`, at each node | | 9.9 |
| Fork choice, which commits, and now may wait for the seal | 5.7 | 8.4 |
| The engine's processor time | 88 | 87 |
| The wait's median and p99, s | 2.36, 3.38 | 2.27, 3.25 |

The row for executing includes the proposer's import of its own block. At this load the links are most of the wait. We have not measured the most that is carried, nor one core, where a seal competes with the next build.

## What it costs

- **Proved balances are two blocks older,** 0.5 to 1.5 s. A fresh read, or one of the client's own payment, waits that much longer.
- **So is a counted account's proved feed,** since its count must be proved. In a stall the libraries read the last two blocks whole.
- **Releases that differ only in balances now finalize the block,** and split two later. Before, the block was never notarized. The faulty nodes then hold a wrong state, and going back to the sound release no longer mends them.
- A node with a wrong row under a sound checksum can notarize or propose one wrong block before it stops.
- Two more blocks' changes stay in memory, and a start undoes two blocks.

## Wrong guesses

- **That every finalize should wait for its seal.** A validator that is slower than the quorum never notarizes, and its finalize is all that shows it to be present. With an engine 150 ms late it made 0 of 128 blocks.
  Now only one that has notarized the block waits. Any finalization has an honest validator who did both, so no block is final on unproved balances.
- **That random storms would pin that rule.** With the wait taken out, the simulator found a block final too soon only at its 64th seed. A quick network with late seals shows it at once.
- **That checking a state needs the grandparent's header.** A snapshot after an idle hour brings only its parent, and the node never went on.
- **That a feed could ask for its count as soon as that began.** The proof still said that there was none, so it read blocks for ever.

## Slow blocks, and stalls

With blocks 4 s apart a fresh proof needs up to 14 s, and reads gave up after 10. The wait now begins again at each of the two fresh blocks that the root trails by, so a stall still ends it after 10 s of silence.

In a stall that root never comes, and no hold or grant was listed. Taking the older root alone would have hidden what the last two blocks opened. So once the node has said `syncing`, the libraries read those two blocks and apply them to each row.
Doing so always would save the wait, but downloads two whole blocks from every node, which at 10,000 a second is megabytes to a phone.

## What stands in the way

The import of a block still takes a turn to store it, and so waits for its parent's commit, which waits for the parent's seal.
Building takes 9 µs where executing takes about 1. The rest has not been profiled since this change.

## Kept, and frozen

Version 4 keeps the trailing root. On 24 nodes it moved the p99 only from 3.38 to 3.25 s, but it halves the work between one block and the next, which is what limits a node at 10,000 a second.
Its worst cost, that releases which differ only in balances finalize before they part, is in the limits.

Nothing had pinned the rules, so a change could have passed every test by changing both the maker of a block and its judge. Two tests named `TestVersion4IsFrozen` now do.
One imports a stored chain from mining through version 3, with every kind of step. The other holds the registry's root after a change of rules, a stay, an exit, a retirement and a fork.
Waivers and the wait for a seal leave no mark in either, and rest on their own tests.

`chaintest.WantHead` had become looser with this change, since no header covers the last two blocks. It now also compares the accounts with a replay on a disk of its own, except where a genesis only names its state.
