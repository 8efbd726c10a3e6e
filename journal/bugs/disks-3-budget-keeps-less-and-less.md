# Under a steady load, a node at its budget kept less and less history

**How it showed.** With a budget that two days of a load fill, a node held 43 hours on day 5, and 20 on day 30.

**Cause.** The catalogue's hints were dropped only by the 50-day volume, and count against the budget. So live blocks were pruned to make room for hints to pruned ones.

**Fix.** A store that prunes has volumes of 37 hours. If an archive's store begins to prune, or the other way round, the catalogue is begun again.

**Test.** `TestABudgetOfTwoDaysStillKeepsTwoDaysAfterWeeks` and `TestABudgetOfTenDaysStillKeepsTenDaysAfterWeeks`, in the step `slow`. `TestEveryIDIsFoundHoweverFarTheCatalogueHasCome` now changes the kind of store twice.

**Cost.** The store's format is `engine/10`. A look-up of an unknown id asks a volume for each 37 hours of history: 58 for 90 days. Up to 37 hours of dead hints still count against the budget.

**Tried against it.** The first fix wrote no hints on a node that held under eight days. A second reader showed that a budget of ten days then shrank to eight in 38 days. This rule replaces that one.
A second reader of this one played 30 random histories of an archive's index, with pruning, late writes, power cuts, the restart of a snapshot and changes of kind. None of 86,738 look-ups missed.
