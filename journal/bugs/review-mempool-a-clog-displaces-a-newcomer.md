# In a clogged mempool a few cheap transfers displaced a dear newcomer

**How it showed.** A transfer at 200 times the least fee took the one free place of a clogged mempool, and the next transfers at the least fee displaced it. That was said to need a whole mempool of them.

**Cause.** [The rotation](known-K21-least-fee-turned-away.md) went by places, and not by age. A free or stranded place could be the very next.

**Fix.** Newcomers are numbered during a clog, and the rotation passes over the newer half.

**Test.** `TestInACloggedPoolAFewCheapTransfersCannotDisplaceANewcomer`.

**Cost.** Four bytes for each place, during a clog.

**Tried against it.** Whole nodes in virtual time, with clogged mempools of 1,000, where every promise held.
A second reader played 400 random histories of bids, memos, small blocks and orphans, in mempools of 1 to 600. Nothing panicked, hung or outgrew its bound, and in those of 64 and 600 the rotation never took the latest newcomer.
