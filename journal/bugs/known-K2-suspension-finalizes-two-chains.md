# With suspension, 24% of the stake finalized two chains

**How it showed.** `larchmont-lab simulate years partition --control`: 30% is cut off for two weeks and suspended, and an attacker with 24% then splits the rest. Suspension was on by default.

**Cause.** With a share *s* out of the set, (1 − *s*)/3 of all stake is a third of it. A chain cannot tell stake that has gone from stake that is cut off, so no rule avoids that.

**Fix.** Suspension is off unless the beacon genesis asks for it. The README's known issues say what asking risks.

**Test.** `TestSuspensionIsOffUnlessAGenesisAsksForIt`. `TestKnownIssueWithSuspensionAQuarterOfTheStakeFinalizesTwoChains` shows what is left.

**Cost.** By default, stake that goes without exiting counts for ever. Once that is a third, finality ends, as `simulate years vanish --control` shows.

**Tried against it.** Nothing more. The rule itself is unchanged, and its tests ask for it.

**Since then.** A new genesis cannot ask for suspension, and [version 3](../version-3.md) ends it on old ones.
