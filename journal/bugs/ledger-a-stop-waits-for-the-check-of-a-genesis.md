# SIGTERM did not end the check of a beacon genesis

**How it showed.** Suspected by the tester of the ledger's fixes, and then shown on a real process. With 20,000 deposits, an engine that was starting ended 22 s after SIGTERM. A longer queue takes longer in proportion.

**Cause.** The check verifies a signature for each deposit, and never looked whether the process was stopping. It runs at a start, when a file is installed, and once the deposit block has arrived.

**Fix.** It looks before each signature, and gives up without a verdict. The file counts neither as checked nor as refused, and the next start checks it.

**Test.** `TestAStopEndsTheCheckOfABeaconGenesisWithoutAVerdict`. Its control is a start that is not stopped, and refuses the same file.

**Cost.** None.

**Tried against it.** The same start on a real process ended 0.2 s after SIGTERM. A stop during an install was tried only in the test, and one after the deposit block's arrival not at all.
