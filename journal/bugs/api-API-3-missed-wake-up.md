# Beside a slow block a lone client got one answer a second

**How it showed.** In 5 s the only client had 5 answers and was told `busy` 5 times, where the documents say about 50 a second.

**Cause.** When the trickle had no token the workers left, and nothing woke them when it came 20 ms later.

**Fix.** One timer looks again after 20 ms.

**Test.** `TestALoneClientIsServedFiftyTimesASecondBesideASlowBlock` in `httpapi` (slow).

**Cost.** None.

**Tried against it.** The test also holds the rate to no more than about 50 a second.
A second reader read the fix and found no fault, and saw its test fail without it.
