# An engine that restarted just after a cut served its old head

**How it showed.** From outside, in `chaos` with seed 696256745: a node was cut off, and 10 s later its engine alone was restarted. For half a second it served a head that the others had passed 8.5 s before. That breaks P11 and P14. Later trials showed that it could serve its old finalized block too (P15), since the lease made it count as caught up.

**Cause.** The consensus process goes on leasing its head for 8 slots after the last notarization. A new run of the engine got a lease of its own, but nothing asked that a quorum had been heard since that run began.

**Fix.** The driver tells the core of each new run, and the planner passes on no lease that was made for another. The core is then out of touch until it hears of that slot or a later one, and stalled until a block of such a slot is notarized.
An engine that alone was paused for over 5 s is in the same case, so it takes a new name.

**Test.** `TestANodeThatRestartsBehindACutServesNoOldHead`, on whole nodes in virtual time, restarts the engine, the consensus process, or both. `TestAnEngineThatHasStartedIsLeasedAHeadOnlyOnANotarizationSince` in `core`, and the transcript `engine_restarts.txt`. `TestAnEngineThatWasPausedCountsAsANewRun` in `engine`.

**Cost.** An engine that restarts waits for the notarization of the slot in which it is met: under a slot, if that has a block. Behind a cut it takes no transfers either, unless a third of the stake is on its side.

**Tried against it.** To treat the start just as a pause is not enough, by reading: with a third of the stake on the node's side its `here` votes keep the node in touch, and the old notarization would still vouch. The core's test has that case.
When the consensus process alone restarts, the engine has run on, and uses up its old lease until the new process first calls. That was under 0.1 s in the test, and is 4 s at most. It is the bound of any running engine behind a cut.
