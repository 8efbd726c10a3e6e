# A handoff whose first finalization closed an era could be called off, and the network then halted

**How it showed.** A stall spanned an era's boundary and the terminal block. One round was finalized, which made only the boundary final, and the quorum was lost again.
The operators saw nothing settled and called the day off. Validators then restarted, or one came back that had missed the round. Nodes halted for good, with the newest file.

**Cause.** A transition block stands if it is certified. `certifiedPayloads` looked at the waiting finalizations and the notarizations, but a closing finalization is held apart from those.
The notarization of its block cannot be had again.

**Fix.** Until the next era has a notarization, what is certified is the chain of the block that closed the era. A notarization above that block counts for nothing, since only some nodes can have it.
No vote is cast on other terms than before.

**Test.** `TestATransitionBlockUnderAClosingFinalizationStands` and `TestATransitionBlockThatIsOnlyNotarizedDoesNotStandOnceItsEraHasClosedBeneathIt`.
On whole nodes, with eras of 16 slots, `TestAHandoffWhoseFirstFinalizationClosesAnEraStandsThoughItIsCalledOff` (slow). They settle in 4 to 11 s, under the new rule for heads too.

**Cost.** None.

**Tried against it.** Both ways back, and the same day without the new file.
A second reader played an era with two closing finalizations, of which only the later has a payload. That one [halted a node each time that it was heard](review-net-a-replayed-closing-finalization.md), which is mended.
