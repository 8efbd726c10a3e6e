# On a line of 2 Mbit/s, a node that was behind filled it with its own fetches by hash

[Catching up first](../catching-up-first.md) has since ended this, and replaced the fix and the tests below.

**How it showed.** Found by a tester of the fixes to catching up, on real processes behind a line that the kernel shaped. A follower that had been down for 50 s never caught up with a chain of 60 transfers a second. Every range timed out, even of one block. It is older than those fixes.

**Cause.** A node that is behind misses a new block in every turn. Each was asked of every peer, with up to 16 ancestors. Only a hash that had itself timed out was asked for more gently, and answers that had been given up still came down the line.

**Fix.** Once a pursuit has timed out, and until one succeeds, a node that is syncing asks for no ancestors.

**Test.** `TestOnceRangesHaveTimedOutAMissingBlockIsFetchedWithoutItsAncestors` in the consensus layer's `catchup`.
`TestKnownIssueOnANarrowLineAFollowerDoesNotCatchUpBesideABusyChain` shows what remains, on whole nodes in virtual time, at 120 transfers a second. There every node's line is narrow.
Its controls are a line of 20 Mbit/s, and the same gap on the narrow line once the chain is quiet.

**Cost.** In that state a gap that only fetches by hash can close takes one request for each block. A peer that claims a high head could already bring that about.

**Tried against it.** The tester's script, on real processes. At 60 a second the node now gains on the chain, slowly and by fits. At 200 a second it is still stuck. To ask for no block by hash at all in that state was weighed, and not built: a chosen liar that lets its pursuits time out could then keep a validator from a block that it needs in order to vote.

A reviewer of the fix timed the return of finality on real processes, with two busy sides of which neither is a quorum, and found no regression. The runs are few and vary widely, so a small one would not show.

| Fault | Runs of each | Before the fix | With it |
|---|---|---|---|
| A cut of 100 s | 3 | 3 to 31 s | 29 to 31 s |
| The same, with six silent liars | 7 | 10 to 26 s | 7 to 33 s |
| A link that resets after 16 KB, for 90 s or more | 3 | 25 to 42 s | 28 to 41 s |
| The same, with six silent liars | 3 | 46 to 73 s | 55 to 61 s |

Liars that the node had itself chosen, or that drip, were not tried.
