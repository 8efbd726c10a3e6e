# A stopped `pay --again` advises a repeat that pays nothing

**Found by** a model that tested the exit codes.

**How it showed.** Stopped before it signed, it exited 3 and said to repeat it with no `--again`. That exited 0 with the first transfer, and a warning.

**Cause.** The advice after a signal, which came with the fix of exit codes, is given whether or not a transfer was saved.

**Fix.** After a signal the advice is to run the very same command. That is right either way, since `--again` resumes its own transfer if no outcome was shown.
A repeat that ended between noting an expiry and signing anew lost its instalment in the same way. The expiry is now noted once the new transfer is saved.

**Tests.** `TestAnInstalmentThatIsStoppedBeforeItSignsIsPaidByTheRepeatThatItAdvises` and `TestAnInstalmentThatExpiredIsDueUntilAnotherIsSaved`.

**Cost.** None.
