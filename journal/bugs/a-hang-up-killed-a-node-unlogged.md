# A hang-up killed a node, with nothing logged

**Who found it.** A model that followed the runbook.

**How it showed.** When its terminal closed, `larchmont node` died at once and its parts were killed, with no line in any log.

**Cause.** SIGHUP was not among the signals on which the program stops in good order.

**Fix.** It is now, for every command, unless it was ignored at the start, as under `nohup`.

**Test.** `TestAHangUpStopsTheProgramInGoodOrderUnlessItIsIgnored`.
