# `hold` could not end one of several holds, and advised a flag that it lacks

**Found by** models that tested holds.

**How it showed.** A bundle that opened two holds was refused, so the command could free neither. A repeated `hold capture` advised `--again`.

**Cause.** A hold was named only by its transfer, and the advice was `pay`'s.

**Fix.** `--number` picks the hold. The advice is given only by a command that has the flag.

**Test.** `TestOneOfABundlesHoldsIsNamedByItsNumber` and `TestARepeatedCaptureAdvisesNoFlagThatItLacks`.

**Cost.** One more flag.
