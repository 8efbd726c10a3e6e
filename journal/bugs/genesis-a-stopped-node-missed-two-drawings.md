# A stopped node that had missed two drawings was told to install the file that it had just been given

**How it showed.** Seen by two models, which tested the consensus process and the operator's tools, on real processes. The node had to be started between the two installs, and nothing said so.

**Cause.** A file was compared only with the one that the engine had last run. The same went for a `deserted` file and the genesis that replaced it.

**Fix.** The second install keeps the waiting file, and `CheckInstall` goes back through the kept files, with the same conditions at each step. A desertion that must be waited out still needs a start, since the engine times it.

**Test.** `TestAStoppedNodeTakesTheGenesesThatItMissedInTurnOnTheTermsOfARunningOne`.
