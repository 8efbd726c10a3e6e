# A foreign or lying node could make a statement wrong

**How it showed.** With an archive that began from a snapshot, and one node of another chain or one liar, `statement` exited with 0 and had no rows and a false closing balance.

**Cause.** A balance's block was compared only at height 0. A draft that failed was dropped whole, with the true closing balance that it had given.

**Fix.** Every balance must name the proved block. A node with no old balances still lists its entries. The best draft is an error if an unfinished one has another closing balance, or names a block whose entries it omits. So a liar cannot hide rows by moving the opening balance either.

**Test.** `TestANodeOnAnotherChainIsLeftOut` and `TestAnArchiveWithNoOldBalancesStillCatchesALiar`.

**Cost.** A liar can turn a statement into an error with an unfinished draft, as it could with a finished one. If no honest node has the closing balance, a liar can still shift both balances by the same amount: see known-K32.

**Tried against it.** A liar whose closing balance is true, and who hides a payment in the opening one. The first case was run again on real nodes, and passes.
A second reader read it for pruned, foreign, lagging and lying nodes, and found no way to a wrong statement beside an honest node that holds the period.
