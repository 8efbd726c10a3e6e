# A stream was cut under a reader that kept to the documented speed

**Who found it.** A model that tested the connectors.

**How it showed.** At 14 kB a second it ended after 620 of 1,000 entries.

**Cause.** A page of events had one deadline, where other answers have one for each 256 kB.

**Fix.** Both are written by one function.

**Test.** `TestAPageOfEventsCrossesASlowLine`.

**Cost.** None.
