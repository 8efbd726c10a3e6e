# Three more ways to keep an engine from the chain that matters

**How it showed.** Each kept a round from ending for as long as the attacker went on.

1. In the simulator, a first rank with just under a third gave one node an invalid opener and then a valid one, and gave the rest another valid one. It kept that node supplied with invalid fillers.
   Nothing was final for 598 s, when the test stopped, on three seeds of three.
2. On one core, each invalid opener stood on a full, valid filler, and a better one came while the engine had that filler. The backup had no vote after 100 slots.
3. In the simulator, the two sides of a cut had voted for different openers. Every node was kept supplied with invalid chains of a few fillers. Finality did not return after the healing, on one seed of three.

**Cause.** Only the wanted chain is executed.

1. A spoiled rank's chain was executed only while nothing else beat the head, even if everybody else was following it. This is [the halt of T4's first fix](turns-T4-an-invalid-block-escapes-its-verdict.md) by another road.
2. A full block takes a whole call to the engine, which leaves a fork that is no longer wanted. So no opener had a verdict, and no rank was spoiled.
3. Only openers could be suspect. An honest filler adds one block to the head, and the attacker's chains added two or more.

**Fix.** In turn:

1. Suspects are executed last for three slots, and then like any others for three, and so on.
2. A rank is also spoiled when it replaces its opener before that has been found valid.
3. A slot's second filler is suspect too. No honest proposer makes one.

**Test.** `TestASpoiledRanksOpenerThatTheRestFollowIsExecutedInTheEnd`, `TestAnInvalidOpenerCannotHideBehindAFullFiller` and `TestInvalidFillersDoNotKeepASplitVoteFromEndingAfterACut`.

**Cost.** While invalid openers keep coming, a backup's second opener, or a filler, can wait up to 6 s longer. A node remembers one hash for each slot of a stalled round.

**Tried against it.** None of the three was played on whole processes. One way was left, and is [mended since](review-core-suspects-on-both-sides-of-a-cut.md).
A second reader found that the first mend [doubled the length of a hostile round](review-core-backups-wait-twice-for-invalid-openers.md).
The first test also passed without the first mend, since the third makes its fillers suspect. `TestFillersOfTheLastRoundDoNotStarveASpoiledRanksOpener` fails without it, on two seeds of three.
