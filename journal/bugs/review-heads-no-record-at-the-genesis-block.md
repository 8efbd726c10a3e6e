# A key with no record said `here` at the genesis block, however late that was

**How it showed.** Found by a reader of the fixes to heads. In a test of the core. A node whose key had no record started in slot 1,000, and heard one validator that had slept since the genesis block. It said `here`. With its word, stake that had slept could make over a third, and say that nothing is final.

**Cause.** The genesis block has no rival, so a key with no record may notarize it. [The rule for `here`](promises-sleepers-beside-a-lost-home.md) shared that exception, though it is about where the key has been, and not about what it has signed.

**Fix.** The exception is for blocks and notarize votes only. A launch is told apart by what the node knows: it started before the beacon genesis, or the key was made in its home, or its operator has adopted it.

**Test.** `TestAtTheGenesisBlockTooAKeyWithNoRecordSaysHereOnlyWhereAThirdOfTheOthersHave` in `core`, with a late launch as its control, and `TestAKeyWithNoRecordWhoseNodeStartedBeforeGenesisSaysHere`.

**Cost.** A launch can wait for `validator adopt`, and payments with it. That was [worse than first thought](review-heads-a-blackout-across-the-launch.md).

**Tried against it.** To exempt the first minutes after genesis was weighed. A chain finalizes within seconds, so any such span keeps the hole. The unit tests of consensus and its simulator's stories pass.
