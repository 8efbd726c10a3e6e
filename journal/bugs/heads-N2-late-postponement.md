# A node that installed a postponement late served its old terminal block

**How it showed.** It gave block 13 as the head for 40 ms, when another node had served block 42.

**Cause.** It still counted as serving from before its terminal block, so a head of up to 60 block times was fresh enough.

**Fix.** A node that goes back to mining is judged as at a start.

**Test.** `TestANodeThatInstallsAPostponementLateDoesNotServeItsOldTerminalBlock` (whole nodes, slow).

**Cost.** It waits for fresh blocks.

**Tried against it.** The same with a terminal block that is over 60 block times old.
