# After a wipe a node took back what it had called final

**How it showed.** After a blackout, stake that had slept came back first, with a node that had lost its disk. That node's finalized height fell from 30 to 9, and a finalized payment was `pending`.

**Cause.** Their `here` votes were over a third, and that counted as having caught up. It shows where the network is only if the signers remember where they have been.

**Fix.** [The rule for stalls](heads-K10-both-sides-of-a-cut.md) ends the stale head. For what is final, the file `finalized` in the home keeps the highest finalized height, and outlives a wipe or a restore of the chain data. After a start a node answers nothing until it has that height again. A home without the file waits for a quorum.

**Test.** `TestFinalizedAnswersDoNotGoBackBesideStakeThatSlept` (whole nodes, slow). `TestAfterAWipeANodeAnswersOnlyOnceItHasFinalizedAsMuchAsBefore` and `TestANodeWithoutItsWatermarkWaitsForAQuorum` in `chain`.

**Cost.** A new file, and one small write and sync for each finalization. A new home serves nothing in a stall.

**Tried against it.** A damaged file, and a second start. A whole home that is put back, file and all, looks like a restart in a stall, and is in the README. To close that, no node that restarted in a stall could take a transfer.

The outside check then found that [the *sleepers* served their own old finalized block](promises-sleepers-beside-a-lost-home.md). A second reader cut the power before the wipe, and [the height fell](review-heads-power-cut-and-wipe.md).
