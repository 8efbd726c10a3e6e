# A node that had just caught up listed the validators as they were at its start

**How it showed.** Found by the tester of the core, on real processes. For up to 10 s after a start, `/v1/validators` called one that had left `active`, and did not know one that had joined. After a wipe it gave the genesis set.

**Cause.** The list was taken every 10 s, syncing or not, and served as soon as syncing ended.

**Fix.** None is taken while the node is syncing, the engine drops the one that it kept, and a new one is taken as syncing ends.

**Test.** `TestANodeListsTheValidatorsOnlyOnceItHasCaughtUpAndThenAtOnce` in `consensus`, and `TestAListOfValidatorsIsKeptOnlyUntilTheConsensusProcessFallsBehind` in `engine`.

**Cost.** One more list crosses the engine API each time that syncing ends.

**Tried against it.** A new tester ran the script again, which passed, and found [the same after a pause](api-validators-as-before-a-pause.md).
