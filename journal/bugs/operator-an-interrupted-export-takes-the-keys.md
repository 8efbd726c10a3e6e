# An interrupted `validator export` took the keys out all the same

**How it showed.** Seen by the tester of the operator's tools, and then shown on real processes. A signal in the seconds that it takes to open and seal the keys changed nothing: they were removed, and stopped voting.

**Cause.** The program catches signals, and the export first looked for one after it had removed the keys.

**Fix.** It looks just before it makes its file. After that it goes on as before, and says where the keys are.

**Test.** `TestAnExportThatIsInterruptedBeforeItsFileIsMadeTakesNoKey` in `operator`.

**Cost.** None. The command still ends only once the keys are sealed.

**Tried against it.** The case again, on real processes.
