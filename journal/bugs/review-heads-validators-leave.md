# A mined chain took no transfers once its validators had left

**How it showed.** With a beacon genesis, no day planned and no lease, a node at the head refused every transfer. So if two thirds of the stake never came, or left after a day was called off, payments ended on every node. No file can take a beacon genesis back.

**Cause.** [The fix for a missed file](heads-K13-missed-file.md) counted the lack of a lease as being out of touch, however far off the handoff was.

**Fix.** Until an hour before the threshold it only keeps the head back. A node that is in touch with its engine's peers takes transfers. That does not count as having caught up, since it may have slept through the handoff.

**Test.** `TestFarFromTheHandoffANodeWithNoLeaseNamesNoHeadAndTakesTransfers` and `TestToTakeTransfersWithNoLeaseIsNotToHaveCaughtUp`, in `chain`.

**Cost.** A node that missed the day's file, among peers on a shadow chain, takes transfers as `pending`, as one on the old rules does.

**Tried against it.** The first form of the fix let such a node serve old finalized blocks while it caught up, which the second test shows. It was not played on whole nodes. Heads are still refused, and a new home takes no transfers either: `TestKnownIssueAMinedChainWhoseValidatorsHaveLeftServesNoHead`.
