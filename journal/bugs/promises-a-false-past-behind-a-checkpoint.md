# Validators who had been paid out could plant false era proofs behind a checkpoint

**How it showed.** Left open by [the fix that fetches those proofs](promises-no-era-proofs-before-the-checkpoint.md), and shown by its test. Two thirds of an old set signed a second ending of their era, which named the true next set.
A node that had started from a later checkpoint, and heard no other ending, kept that proof and served it.

**Cause.** The walk was judged only by where it ended. The checkpoint commits to earlier boundaries through every header between, and nobody keeps those.

**Fix.** The registry holds a running hash of every boundary (`registry.Past`), so the node has it with its first block. The walk goes from era 0 to the finalized block's, and is saved only if its boundaries give that hash, and each next set is the one that its boundary names.
That replaces both of the earlier ways to end a walk. Sets, receipts and what light clients verify are unchanged.

**Test.** `TestAPaidOutSetPlantsNoFalsePastBehindACheckpoint` in the consensus layer's `catchup`. Both of its forgeries were kept before the fix.

**Cost.** It is a change of the rules: the registry has 40 more bytes, so every beacon block's root differs. The store's format is `consensus/9`, and no earlier one can be migrated.
A node that lacks any proof fetches all from before its checkpoint, even those that it holds. Two thirds of an old set can still hold that walk up, by showing a second history.

**Tried against it.** The true boundary under an invented later block that names a false set. That gives the right hash, which is why the set is compared too.
