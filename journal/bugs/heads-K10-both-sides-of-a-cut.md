# In a stall a node served the losing fork

**How it showed.** A cut of 60 from 40 left over a third of the stake on each side. The lesser side served its own fillers as the head for 69 s.

**Cause.** `here` votes of over a third leased the head. They name no block, so they were as true on either fork.

**Fix.** One rule: only fresh work or a fresh quorum vouches for a head. `here` votes show only that a node is in touch. It then serves what is final and takes transfers as `pending`. The wait for another node's filler is deleted.

**Test.** `TestNeitherSideOfACutServesItsForkWithoutAQuorum` (whole nodes, slow), and `TestInAStallTransfersAreTakenAndIncludedButNoHeadIsNamed` in `httpapi`.

**Cost.** From an hour before the threshold, a stall means no head reads, `pending` in place of `included`, a failing `/readyz`, and the end of feed streams. `/v1/tree` has a new view, `unsure`.

**Tried against it.** `here` votes that name a block were weighed and dropped: each side's third would name its own fork.
