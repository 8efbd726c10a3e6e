# A feed called nodes that should have rested

**Found by** a model that read the code.

**How it showed.** Only in a unit test. By reading, the first call to each node in a search for a span ignored its rest and its turn. No answer was wrong.

**Cause.** `latest` subtracted two times, and the span from the zero time does not fit a duration.

**Fix.** It compares them.

**Test.** `TestTheLatestOfATimeAndNoneIsThatTime`.

**Cost.** A node that has come back sits out its rest, of up to 30 s, unless all the others fail.
