# A liar could have a node on a narrow line ask its honest peer for too much every time

**How it showed.** In the planner, an honest peer's pursuit ran out of time, a liar's then brought one true block, and the honest peer's next began as wide as before.
By reading, the node then goes at the liar's pace, while the honest peer's rests double.

**Cause.** Any success ended being cramped, and peers take turns.

**Fix.** For the subnet whose pursuit ran out of time, only its own success ends that.

**Test.** `TestAnotherPeersSuccessDoesNotWidenThePursuitOfOneThatRanOutOfTime`. It is on the planner alone.

**Cost.** One more pursuit may begin with a single block, long after the line has cleared.

**Tried against it.** The planner's seeded model, and the cases of full blocks on a narrow line.
