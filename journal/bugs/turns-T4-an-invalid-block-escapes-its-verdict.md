# An invalid block escaped its verdict

**How it showed.** On one core: while each invalid block was with the engine, a better one came, and then 64 forks. The honest backup was never executed.

**Cause.** The forks pushed the invalid block out of the tree. Its verdict was then dropped, so its rank was never spoiled.

**Fix.** A block is not trimmed for three slots after the engine was asked about it, unless its verdict has come.

**Test.** `TestAnInvalidBlockCannotEscapeItsVerdict`.

**Cost.** The forks in memory can exceed 64 by as many as the engine was asked about in 6 s.

**Tried against it.** The first fix spoiled the rank of any block that was trimmed while the engine had it. An attacker could then spoil an honest rank, and stop finality for good (backstop/B2).
`TestAnHonestOpenerIsExecutedInTheEnd` keeps that attack. An engine that takes over 6 s for one block was not tried.
A second reader got round this fix, and found [two more halts of its kind](review-core-the-engine-is-kept-from-the-chain-that-matters.md).
