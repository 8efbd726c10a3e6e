# A returning miner served the blocks that it had just mined on a stale head (partly open)

**How it showed.** On real processes, five engines came back together, 130 blocks behind. One mined four blocks before any peer answered, and served them for 3 s while the others were at block 267.

**Cause.** Three new blocks made its head fresh, and its first peer claimed no more work.

**Fix.** If one of a node's last 60 blocks ended a gap of 12 block times, it serves only once it has had peers for 10 s. The gap was 60 at first, and a test then showed the same after an absence of 15.

**Test.** `TestANodeDoesNotServeWhatItHasJustMinedOnAStaleHeadBeforeOthersCanAnswer`, in `catchup`, after both absences, with a blackout as its control.

**Cost.** After a blackout of the mined chain, a node serves and takes transfers up to 10 s later. By arithmetic, chance makes such a gap at 4 starts in 10,000.

**Tried against it.** The first case is a race, and was not played again. A node that was away for less than that gap can still do this, since a shorter gap is often chance. So can one that hears no other peer for 10 s. A second reader showed the first after 11 block times: `TestKnownIssueAfterAVeryShortAbsenceANodeServesWhatItHasJustMined`. The README has the second as engines that are cut off with miners.
On the real clock its test failed when the process was paused for 6 s, since the others then do come too late. So it runs on the virtual clock only.
