# One subnet could deny a fetch of over half a day

**How it showed.** A node lost a snapshot once. One subnet then kept an old one, and moved to a new one whenever the node joined it. A fetch of 15 hours met the end of its snapshot's day each time,
and had not ended after three days. Before [the rule for held snapshots](known-K6-four-subnets-hold-the-snapshots.md), it ended at the second attempt.

**Cause.** A node that had lost a snapshot joined an old one wherever there was any, even if three places were free.

**Fix.** It takes the newest of a peer's four oldest offers. Places go to the oldest, so that one is sure of its own. It is an old one only if all four places are taken.
When its day ends the older ones have gone too, so the next has nearly a whole day, whatever four subnets do.

**Test.** `TestAFetchOfOverHalfADayEndsThoughHogsLeadItToAgingSnapshots` (slow). With one hog and with four it fails without the fix. With the fix, one hog costs nothing, and four cost 11 hours.

**Cost.** None.

**Tried against it.** The earlier cases of four subnets. Several servers that are held at different ages were not played. By reasoning, the fetch may lose a snapshot at each before it ends.
A second reader went through the choice for each number of places taken, by reading, and found no fault.
