# After a stall of over a week, blocks were pruned as they became final

**How it showed.** With default settings and a stall of eight days, the first blocks of the stall went in the first upkeep after it. If the stall began at the first staked block, so did the mined history.
No feed could have read them.

**Cause.** Both a block's age and the week after the handoff counted from a block's date, and not from its finality.

**Fix.** The store notes when finality comes over three and a half days late, or over an hour late at the handoff. The mined history's week counts from then, and for that week nothing is pruned for its age.

**Test.** `TestBlocksThatBecomeFinalAfterAStallOfOverAWeekAreKeptForAWeek`, with a short stall as its control.

**Cost.** One more key in the store, which may be absent, so the format stays. In that week a node holds more than seven days, within `history_gb`. So does one that catches up by blocks after as long an absence.
A node that is set to keep under a week prunes as before.

**Tried against it.** A restart in that week, and its eighth day.
A second reader looked, by reading only, for a node that now never prunes, and found none: each late finality holds pruning off for one week, and `history_gb` still applies.
