# Each rival that a proposer names has the chain undone and redone (open)

**How it showed.** Five terminal blocks on one fork, 60 deep, were named in turn. Each time the engine undid its chain, executed the fork and came back: 595 blocks undone in all.

**Cause.** The store holds one state, so a deep fork is judged by moving there. Nothing limits how often a proposer may ask for that, but its turns.

**Fix.** None yet. The consensus layer should ask for one deep rival for each proposer, and for any other only once a quorum has notarized a block on it. That changes which
blocks a validator votes for, so it must go through the model checker and the simulator. The engine cannot do it alone: it does not know who asks, and to refuse a
rival that others have accepted would stop the node.

The count of 32 rivals does start again with the process. That is no bug: a peer cannot restart a node, and each start lets in only as many again.

**Test.** `TestKnownIssueEachRivalThatAProposerNamesHasTheChainUndoneAndRedone`, which is expected to fail.

**Cost.** None.

**Tried against it.** No fix was tried. The test's blocks are tiny, and it takes 0.2 s. With full blocks the delay is unmeasured, so it is not shown that the handoff can be held past three epochs.
By reading, a named rival's fork is fetched whatever its size, and a long stall lets false timestamps make a long one cheap.
