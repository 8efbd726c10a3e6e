# A returning miner served the blocks that it had just mined on a stale head

**How it showed.** On real processes, five engines came back together, 130 blocks behind. One mined four blocks before any peer answered, and served them for 3 s while the others were at block 267.

**Cause.** Three new blocks made its head fresh, and its first peer claimed no more work.

**Fix.** If one of a node's last 60 blocks ended a gap of 12 block times, it serves only once it has had peers for 10 s. The gap was 60 at first, and a test then showed the same after an absence of 15.
It then showed after 11, and no gap is short enough. So every node that has started, or had no peers, now waits those 10 s, unless a witness says in its status that it serves.
Nodes that return together cannot say so to each other. A node that had peers within 5 block times of genesis has not been away, and does not wait.

**Test.** `TestANodeDoesNotServeWhatItHasJustMinedOnAStaleHeadBeforeOthersCanAnswer`, in `catchup`, after all three absences, with a blackout as its control. `TestWhenANodeBeginsToServeAMinedHead` has whose word counts.

**Cost.** `status/1` has one more field. After any blackout of the mined chain, at a late launch, or where no witness serves for another reason, a node serves and takes transfers up to 10 s later. By arithmetic, chance makes such a gap at 4 starts in 10,000.

**Tried against it.** The first case is a race, and was not played again. To distrust only blocks that a node mined alone was weighed: its companion takes them from a peer, and would serve them.
A node that hears no other peer for 10 s still serves its fork, as does one whose witness is cut off with it and still serves. The README has that as engines that are cut off with miners. A witness that lies only takes the wait away.
On the real clock its test failed when the process was paused for 6 s, since the others then do come too late. So it runs on the virtual clock only.
