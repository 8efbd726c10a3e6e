# A restored test timed two searches as one

**Who found it.** CI.

**How it showed.** `TestANodeThatStaysAwayNeitherHoldsASearchNorCutsItShort` failed in every run, after 10.0012 s of virtual time where 10 are allowed.

**Cause.** It was ported from fakes that answer at once to a node on a simulated line, and its clock also covered the search before, which took 1.2 ms.

**Fix.** Each search is timed from its own start. The limits are unchanged.
