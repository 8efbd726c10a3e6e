# An engine that restarts alone in a stall gives a balance from before a final payment

**Who found it.** A model that tested the fixes.

**How it showed.** Four validators were cut apart just as one called a payment final. It and another were killed, and the other two restarted only their engines. They gave the balance before the payment, and called it `pending`, until a third was back.

**Cause.** A consensus process is `returning` only after its own start, so a new engine rejoins on a stalled lease.

**Fix.** None yet. Rejoining only on a lease that is not stalled is untried, and would refuse transfers after such a restart.

**Test.** `TestKnownIssueAnEngineThatRestartsAloneInAStallGivesAnOlderFinalizedBlock`.

**Cost.** P15 stays broken in this case. A node that was cut off and never restarted may give the same answers (P41).
