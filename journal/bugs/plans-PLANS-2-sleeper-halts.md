# A node that slept through a postponement halted just after it heard of the file

**How it showed.** An engine was down while the threshold was raised and the handoff settled. It came back, heard of the new file, and logged `stopped serving` 76 ms later. It stayed so.

**Cause.** Its walk back from the finalized block kept the rule under which it began, and ended in a refusal. Only a change of plan ends a halt, and that change had just passed.

**Fix.** An attempt notes the plan when it begins. The node halts, in the chain's turn, only if that plan is still in force. Otherwise it tries again.

**Test.** `TestAWalkUnderAPlanThatHasSinceChangedDoesNotHaltTheNode`.

**Cost.** One more walk.

**Tried against it.** The story that first showed it, on five whole nodes in virtual time.
A second reader took the fix out, saw the test fail, and found no way round it by reading.
