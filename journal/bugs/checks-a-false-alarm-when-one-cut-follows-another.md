# The check from outside raises a false alarm when one cut follows another (open)

**How it showed.** In `chaos` with seed 696256745, P11 and P39 were called broken: a node named a head 26 to 31 s after two thirds were last on its side.

**Cause.** The second cut put it beside two nodes that had just been in the quorum. It caught up from them to a final block that was 2 s old, and served the same heads as they did, which P39 allows. The rule counts the stake on a node's side, and not what its neighbours had heard.

**Fix.** None yet. The rule needs a replacement that is as strict, and a second reader.

**Test.** None.

**Cost.** None to a node.

**Tried against it.** The record was traced by one reader.
