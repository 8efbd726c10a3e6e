# A disk fault in the first 30 s ended `larchmont node` for good

**How it showed.** Found by the tester of the operator's tools, on real processes. The engine's disk was full for 5 s, 10 s after the start. The command said that the engine could not start, stopped the healthy consensus process too, and ended. The node stayed down though space was back.

**Cause.** A first run that soon exits with code 1 is taken for a mistake in the settings, and a disk fault had the same code.

**Fix.** A part under `larchmont node` exits with 75 if its store stops it, or if it fails for lack of space or with an I/O error, and is started again. Run alone it still exits with 1, as every command that fails does.

**Test.** `TestADiskFaultSoonAfterTheStartDoesNotEndTheNode`, on real processes, and `TestOnlyASupervisorIsToldADiskFaultFromOtherFailures`. The control is `TestAMistakeAtStartEndsTheNodeWithItsRemedy`.

**Cost.** On a disk that is already full at the start, the command now keeps trying, and logs the remedy each time, where it used to end. A store that is refused as it is opened, as corrupt or for its permissions, still ends it.

**Tried against it.** The tester's case again, on real processes. The tester of the fix then failed the signing record's write with `EROFS` and `EUCLEAN`, which still ended the command. Those count as disk faults too.
