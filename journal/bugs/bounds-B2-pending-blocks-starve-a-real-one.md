# Pending transition blocks kept the engine from a real one

**How it showed.** The first rank at the handoff had nodes fetch 48 large transition blocks on terminal blocks that do not exist. No honest one was ever offered to an engine, so the handoff did not happen.

**Cause.** The engine client took the highest block, and at one height the highest hash, however often it had failed. A proposer chooses both.

**Fix.** Blocks that have failed least go first.

**Test.** `TestBlocksThatTheEngineCannotJudgeDoNotKeepItFromOthers`.

**Cost.** None.

**Tried against it.** The review's attack on whole processes was run again, and the handoff settled.
