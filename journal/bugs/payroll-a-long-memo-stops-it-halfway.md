# A long memo stopped a payroll halfway

**How it showed.** Found by a model that tested payments on real nodes. Row 601 had a reference and a memo of 150 bytes. `--check` passed. The run paid 500 rows and exited with 3, which says to run it again. With 146 bytes it paid all.

**Cause.** The reader allowed 160 bytes, but a salt leaves 146, and only signing knew that.

**Fix.** The check refuses such rows by line, before anything is sent. It looks only at rows that are due: a rule in the reader would lock up a payroll that an earlier release had begun.

**Test.** `TestAMemoWithNoRoomForItsSaltStopsThePayrollOnlyIfItsRowIsDue`.

**Left as it is.** The libraries' `Pay` and `PayAll` sign before `save` can show them an old transfer, so they refuse such an order even if one is saved. `Settle` and the commands send it.
Signing it with no salt would let equal orders merge again.
