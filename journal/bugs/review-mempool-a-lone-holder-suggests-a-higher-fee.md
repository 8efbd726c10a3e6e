# A node suggested a higher fee while it passed on what only it held

**How it showed.** Seen by a developer, on real processes, while rerunning a case of the tester of the core. A node took 30,000 transfers while it was cut off. Until they had nearly all left it
suggested one step above the minimum, though every block had room (P35).

**Cause.** The suggestion counted every waiting transfer as a rival for the next four blocks.

**Fix.** It leaves out those that have waited through four blocks, none of which was full. Offers to peers are paced as before.

**Test.** `TestACrowdThatEveryBlockHadRoomForRaisesNoSuggestion`.

**Cost.** The suggestion is still a step up for the first four blocks, and for four after any that says it is full. Beside such a crowd, working it out walks the whole mempool, once a second.

**Tried against it.** That test, with full blocks and lagging finality as its controls. The same case on real processes: the minimum was suggested from 5 s after the healing, and all 30,000 were final in 31 s.
