# A cancelled deposit stayed locked behind the last validator

**How it showed.** The last validator had asked to exit. Somebody deposited and cancelled, and was never paid back.

**Cause.** A boundary that would leave nobody in the set undid all its changes, and not only the exits of the set's members. Each later one did the same, until a newcomer stayed.

**Fix.** It keeps only the members as they were. Cancelled deposits, and suspended validators who have asked to exit, leave.

**Test.** `TestACancelledDepositIsPaidBackThoughTheLastValidatorCannotLeave`.

**Cost.** The registry's rule changes in that one case.

**Tried against it.** The registry's property tests, and 200 seeds of the simulator. A second reader played the suspended: one is paid back, and another returns and relieves the last validator.
No stake was made or lost: `TestASuspendedValidatorIsPaidBackThoughTheLastInTheSetCannotLeave`.
