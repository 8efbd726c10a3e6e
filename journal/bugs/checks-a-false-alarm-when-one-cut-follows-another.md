# The check from outside raised a false alarm when one cut followed another

**How it showed.** In `chaos` with seed 696256745, P11 and P39 were called broken: a node named a head 26 to 31 s after two thirds were last on its side.

**Cause.** The second cut put it beside two nodes that had been in the quorum until then. It caught up from them in 1.2 s, to the newest block that any node had served, which was 1.4 s old.
For the next 5 s it served the same heads as its neighbour. P11 and P39 allow that. The rule counted the stake on a node's side, and not what its neighbours had heard.

**Fix.** The rule judges the same calls, and has one exception. Word of a quorum of the last 16 s must have had a way to the node, from one running consensus process to the next.
And the node's head must not have been left behind over 4 s before that quorum ended. The 16 s run from the quorum, and not from the meeting.

**Test.** `test/promises/judge/rules.test.js`, in the step `judge`. Four made-up records of this kind pass, and the old rule fails each. Fourteen near them must still fail.

**Cost.** None to a node.

**Tried against it.** The record was judged again. All 26 alarms of this rule are gone, and it still sees 207 calls. The [real bug in that record](promises-an-engine-restarts-just-after-a-cut.md) is still caught, by the rule that caught it before.
