# A node that was a block behind refused a newly funded payer

**Who found it.** The check of the promises, in its `shop` scenario.

**How it showed.** One node called a payer's funding final. A millisecond later another refused the payer's transfer as `unfunded`.

**Cause.** A node judges funds at its own head, and that block had yet to become it.

**Fix.** Before it says `unfunded`, a node waits until a block as new as the call is final, for at most 1.25 s, and tries the transfer again. That holds for batches too, whose streams report their other transfers at once.
The wait was 2 s at first. A model that tested it found that `pay` then called a healthy node silent in a stall, since the libraries wait just as long.

**Test.** `TestANodeThatIsABlockBehindTakesANewlyFundedPayersTransfer`.

**Cost.** A true `unfunded` takes about a block longer, and its signature is checked twice. There is no wait before the handoff, or if the caller has no room for a long poll.
A node that has just been cut off still judges by [its stale head](heads-plain-reads-after-a-cut.md). The error is no verdict in any case.
