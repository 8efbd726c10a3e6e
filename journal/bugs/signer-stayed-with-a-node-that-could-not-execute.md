# A signer stayed with a node whose engine answered but could not execute

**Who found it.** A model that tested [the fix for a dead engine](signer-stayed-with-a-node-that-had-no-engine.md).

**How it showed.** The signer held all the stake. Its node's engine restarted on an empty store and could reach no peer, while the standby was restarting. Nothing became final for the 45 s that were watched.

**Cause.** A node told the signer that it had no engine only if calls to that failed. This one answered them all. With no block being made both nodes seemed level, and the sick one's `here` votes were heard.

**Fix.** A node also says so while its engine lacks a payload that has been final for 3 s, and until it has reached one in less. The signer leaves it a slot later.
A node that is a block or two behind for ever is not affected, since each payload is timed on its own. A verdict of `Syncing` was not taken as the sign, because any proposer can make a block that no engine can judge.
The report has the same field as before. Until a first payload is final there is nothing to time, so only a dead engine is told apart then.

**Test.** `TestASignerLeavesANodeWhoseEngineAnswersButCannotExecute` and `TestAnEngineLagsOnlyWhileItLacksWhatHasBeenFinalForSeconds`.
A first version of the former passed without the fix: another validator made a block in the stall, and the standby got ahead by voting for it.
