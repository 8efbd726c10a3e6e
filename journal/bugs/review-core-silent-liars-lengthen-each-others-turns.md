# Silent liars lengthened each other's turns, and kept finality away after a bad link (partly open)

**How it showed.** Found by the tester of [the cap on rests](review-core-the-only-peer-rests-after-a-bad-link.md), on real processes. Two sides, neither a quorum, had a bad link for four minutes.
Three chosen peers with no stake claimed to be ahead, and never answered a range. Once the link was mended, finality took 99, 120 and 138 s. It took 30 s with no liars. Before that cap it took 62 s and over 200 s.

**Cause.** A peer whose pursuit has failed waits for one turn of every other chosen claim. After a timeout, the sources of a range are asked strictly in turn, at 10 s for each that is silent.
With rests of 8 slots at most, the liars were nearly always among each other's sources, so a turn took 20 to 45 s.

**Fix.** Where sources are asked in turn, a chosen peer that has failed is left out of others' pursuits until one of its own succeeds. Callers are still asked, since chosen liars can keep them from ever leading.
To cut short a pursuit that has brought no byte was not built: one byte would defeat it, and it would end each turn before an honest caller was asked.

**Test.** `TestSilentLiarsDoNotLengthenEachOthersTurns`, in which the wait falls from 70 to 30 s, and `TestOnlyAChosenPeerThatHasFailedIsLeftOutAndOnlyWhereSourcesAreAskedInTurn`.

**Cost.** An honest chosen peer that has failed no longer stands in for another lead on a narrow line. It waits for its own turn, behind some 10 s for each silent liar.

**Tried against it.** The tester's script then took 36 s and 42 s. With a shorter spell of the bad link it took 56 s among five liars, and 38 s with none. The slow tests of catch-up, with their narrow lines, liars and drippers, pass unchanged.

**Still open.** Each chosen liar has its turn, and one that drips true blocks can make that last 45 s: `TestKnownIssueThreeChosenLiarsThatDripKeepAnHonestPeerWaitingOverThreeEpochs`.
By reading, so can liars that claim to be a checkpoint ahead, whose sources are listed as before, or that have silent callers to help them.
