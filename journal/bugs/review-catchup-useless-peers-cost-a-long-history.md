# A time with only useless peers cost a node its long history

**How it showed.** A node with twenty days of mined blocks slept through the handoff. For 70 minutes its only peer was one on the old rules. When a peer with the whole gap came, it took a snapshot at once, and lost its history.

**Cause.** [The hour for replaying](review-catchup-a-withheld-gap-holds-a-long-history.md) ran while any snapshot beyond the tip was on offer, even one of the old rules' chain.
Replays that failed meanwhile also counted among the ten, so the first peer that had pruned the gap ended the replay before any other was asked.

**Fix.** Time and failures count only while a peer offers a snapshot within 1,024 blocks of finality, which is as far as a new one is looked for.

**Test.** `TestANodeKeepsALongHistoryThoughItsFirstPeersAreOfNoUse`, in virtual time, in the step `slow`. It fails with either half of the fix taken out.

**Cost.** None.

**Tried against it.** The tests of a withheld gap and of a pruned one. By reading, a liar that is a node's only peer can still use up the hour with a false offer. It could as well say that it has pruned the gap, and serve a true snapshot.
A gap that is too short to jump still counts every failure.
