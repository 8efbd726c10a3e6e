# An engine that was catching up panicked on a late answer

**How it showed.** `index out of range [0] with length 0` in the planner. On real processes 4 of 10 returning engines died, with no attacker.
A caller with three blocks' work could do it to an engine at the head. Another review met it as plans/PLANS-3.

**Cause.** The chain can grow to meet a walk of headers while the walk has a request out. The pursuit then became a fetch, and took the late
answer for its next segment, which it might not have.

**Fix.** No request outlasts the stage that made it: `stopAsking` drops it when a walk joins the chain, as when a pursuit ends.

**Test.** `TestASlowAnswerFromAnHonestPeerDoesNotCrashAnEngine` and `TestACallerWithThreeBlocksOfWorkDoesNotCrashAnEngineAtTheHead`, each beside its control.
The seeded model `TestTheBestChainIsReachedInAnyOrderOfAnswers` panicked in a second place, for the same cause.

**Cost.** None.

**Tried against it.** Each of the four deciders that take answers from outside now has a seeded model, `model_test.go`, in CI's step `slow`: the two planners of catching up,
the engine client's planner, and Plumtree. They deliver answers, failures and changes in any order, and the decider must then finish.
The narrow-line scenario that had panicked in three runs of four passed on seeds 1 to 4, under `simulate network`.
A second reader ran the first case again on real processes, once. None of the ten returning engines died. The run broke `labelled` in another way: a returning miner
found four blocks before it heard of the heavier chain, and served its own head for 3 s.
