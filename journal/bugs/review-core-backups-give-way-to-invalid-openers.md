# Backups gave way to a rank that had already sent an invalid opener

**How it showed.** In the simulator, a first rank with just under a third gave one node a valid opener, and kept the rest supplied with invalid ones. Twelve such rounds in a row held finality for 147 s,
and sixteen for 166 s. The README's chances were for 9 s a round. With invalid openers alone a round took up to 19.6 s, but runs of twelve and sixteen held finality for 21 s at most.

**Cause.** A candidate gives way for up to three slots to any block that is being executed, and there was always another. The backups then all came at once, and split the vote.

**Fix.** Nobody gives way to a suspect block.

**Test.** `TestInvalidOpenersMakeARunOfHostileRoundsNoLonger`.

**Cost.** An honest first rank that replaces its opener before the verdict is not waited for, so a backup may make a block that was not needed.

**Tried against it.** The two runs now take 90 and 104 s. With the invalid openers given to three nodes of seven they take 90 and 118 s. A round with invalid openers alone takes 3.5 s at most, on 24 seeds.
Nine hours of the worst known attack, at a third of the stake, had no stall of over 64 s. The README's other hours were not played again.
A second reader took the fix out, and the test's run took 110 s against its limit of 108.
