# After a busy cut across the handoff, an engine undid its chain again and again

**How it showed.** Found by the tester of the mempool's fixes, on real processes, once. With 240,000 transfers on each side of the cut, one engine rolled back nine times in place of three, at some 5 s each. It settled 24 s after the others.

**Cause.** Read from its logs: its validators were to propose in four slots in a row while the engine was changing forks. Each request for a payload was given up after a slot, but stayed in line for the chain's turn.
To build on a fork that is far from the tip takes the tip there and back, so each such request cost two more rollbacks, for a payload that nobody awaited.

**Fix.** A build whose caller has left does not move the tip (`Chain.BuildFor`). A fork choice already did not.

**Test.** `TestABuildThatItsProposerHasGivenUpUndoesNothing`, whose control is a proposer that waits. Before the fix one such request undid 202 blocks.

**Cost.** A caller that repeats a request for a far fork, while its abandoned first is still in line, is refused with it. The consensus layer never repeats one.

**Tried against it.** Only the test. The tester's script was not run again, since it showed this only once. A request whose turn comes within its slot still makes both journeys.
