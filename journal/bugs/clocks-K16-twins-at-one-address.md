# Two copies at one address never noticed each other

**How it showed.** Two copies of a home started together. After ten exchanges of host records, neither had stopped.

**Cause.** A run signed no record if the directory already had its address, so neither named the other.

**Fix.** Every run signs one.

**Test.** `TestOfTwoCopiesThatStartTogetherOneStops`.

**Cost.** After a blackout each node checks one record for each host, at 1.8 ms. For 1,500 that is 2.6 s of one core, by arithmetic.

**Tried against it.** Nothing more. Both copies still sign for the seconds that records take to cross.
