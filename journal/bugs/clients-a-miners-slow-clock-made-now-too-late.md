# A miner's slow clock made a feed's `now` too late

**How it showed.** Found by the tester of [the fix that has such a feed wait for an upgraded node](clients-1-a-node-that-is-down-blocks-legacy-nodes.md), on real processes, and made easy to reach by that fix. `webhooks --from now` began before the handoff, and waited across it. A payment made 2 s after its start was in a block of a miner whose clock was 10 s slow. It was never announced.

**Cause.** After a wait, `now` is found by the blocks' dates, and a miner can date its block as early as its parent's.

**Fix.** If the last block before that moment is a mined one, `now` is the beginning, as it is for any feed that starts before the handoff. Go and the SDK do the same.

**Test.** `TestAMinersSlowClockCannotMakeNowTooLate` in `client`, and its twin in the SDK. The made-up chains of the other tests of `now` had been mined ones by default, and are now staked.

**Cost.** Such a feed announces the account's earlier payments too. Before the handoff, with validators in its file and only legacy nodes, `statement` still warns until its timeout, where it used to say at once that nothing is final.

**Tried against it.** A new tester ran that script again on real processes, and the SDK too. Every payment was announced. On nodes that lack block 1, a feed whose `now` falls on the last mined block may now say that history is missing; that was not run.
