# Lost settings still pruned a node that was no archive

**How it showed.** A second reader started the store of a node that kept 90 days under the default settings, as after a restore into a new home. It pruned all but a week at once, and its old receipt and balance were gone. A `node.toml` that was cut short within its first comment also passed for the defaults.

**Cause.** Only an archive's store remembered what it was to keep, and only a `node.toml` with no text was refused.

**Fix.** Every store remembers its `history` and `history_gb`. If either is now less, and the store holds more than that, the start needs `engine.give_up_history_below`. A `node.toml` with no setting counts as empty.

**Test.** `TestALongHistoryIsCutShortOnlyOnItsOperatorsWord`, `TestASmallerBudgetNeedsTheOperatorsWordIfItWouldPrune` and `TestANodeDoesNotStartWithoutItsSettings`.

**Cost.** To keep less on purpose takes one more setting, also when the disk is full. The store has one more key, which an older release ignores.

**Tried against it.** A shorter setting that would prune nothing yet is taken without a word, which is in the tests. So a young node can still lose its settings unnoticed.
A second reader looked, by reading only, for a sound node that is refused, and found none: settings that are the same or keep more always pass.
