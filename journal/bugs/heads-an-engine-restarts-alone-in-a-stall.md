# An engine that restarts alone in a stall gives a balance from before a final payment

**Who found it.** A model that tested the fixes.

**How it showed.** Four validators were cut apart just as one called a payment final. It and another were killed, and the other two restarted only their engines. They gave the balance before the payment, and called it `pending`, until a third was back.

**Cause.** A consensus process was `returning` only after its own start, so a new engine rejoined on its first lease.

**Fix.** It marks a new engine's leases `restarted`, until a block is final that is above the first head which it vouches for from then on. Meanwhile the engine names no head and no newest finalized block.
In a stall it takes transfers, and calls `pending` whatever it has not seen become final, as any node in a stall does. That is no verdict.

**Not chosen.** To rejoin on any lease that is not stalled: a cut takes 16 s to count as a stall, and an engine can restart in that time.
To be `returning` again was built first. The engine then took no transfers in a stall, which the tests of crashes at the handoff demand.

**Test.** `TestAnEngineThatRestartsAloneGivesNoNewestBalanceUntilFinalityIsBack` on real processes, and `TestAnEngineThatRestartsAloneInAStallTakesTransfersAndNamesNoFinalizedBlock`.
`TestEnginesThatAllRestartInAStallAnswerAndEndIt` demanded the wrong answer, and failed in CI. With the same faults and limits, it now wants that block served as final by its hash, and not called the newest.

**Cost.** An engine that restarts in a stall serves no feed or newest balance until finality is back. Any other restart of it takes about one block longer. If the quorum is lost in just that time, it serves nothing for up to 16 s, until the stall is known. The engine API has one more field.
