# A failed or interrupted run lost its record

**Who found it.** A model that read the journal, where three suspected losses or wrong answers could not be traced.

**How it showed.** An interrupted check of the promises wrote no record. An interrupted rehearsal printed `final BROKEN`, as a true breach does. And `.ci/run` deleted the last run's records as it began.

**Fix.** A scenario writes its record however it ends. An interrupted rehearsal, audit or check says so, and judges nothing. `.ci/run` moves the folder of a run that did not pass to `out/failed`, with the files of each step that failed.

**Test.** `TestAnInterruptedRunGetsNoVerdict`. The scripts have no test of their own.
