# After a blackout, nodes gave a finalized balance from before a final payment

**Who found it.** A model that tried the journal's suspected bugs on real processes.

**How it showed.** Four nodes were killed just as one called a payment final. The other three came back, and for 3.5 s gave the balance before it, and called it `pending`, then `included`. An old home that was put back in a stall did so for as long as the stall lasted.

**Cause.** A restarted node counted as caught up once it had its own finalized height back and heard a third of the stake. Neither shows what another node, or a newer copy of its own home, had called final.

**Fix.** The consensus process marks its leases `returning` until finality reaches the first head that a quorum has vouched for since it started. That rule uses heights, and so needs no clock. Until it has a lease without the mark, the engine serves only what cannot change.
Only that process's own start sets the mark, so [an engine that restarts alone needed another](heads-an-engine-restarts-alone-in-a-stall.md).

**Test.** `TestAfterABlackoutANodeServesOnlyWhatCannotChangeUntilFinalityIsBack`, `TestAWholeHomeThatIsPutBackInAStallServesOnlyWhatCannotChange`, `TestBesideAKeyThatIsAdoptedTooSoonStakeThatSleptServesNoOldFinalizedBlock`. The last two used to assert the wrong answers, as limits.

**Cost.** A node that restarts in a stall takes no transfers, and serves no feed or newest balance, until finality is back. Any other start takes about one block longer.
