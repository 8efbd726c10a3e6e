# A former miner that lost its chain data mined again after the handoff

**Who found it.** A model that followed other testers' leads.

**How it showed.** Wiped and cut off, it mined 25 blocks in 20 s.

**Cause.** The miner asked only the store whether the handoff had settled.

**Fix.** It also asks the home's file `finalized`, and so does the check that a miner has a fee account.

**Test.** `TestAMinerThatLosesItsChainDataAfterTheHandoffDoesNotMineAgain`.

**Cost.** None. A node that has lost its whole home cannot know, and mines until it hears of the handoff.
