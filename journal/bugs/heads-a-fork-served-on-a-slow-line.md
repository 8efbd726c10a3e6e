# A node on a slow line served a fork with two thirds of the best chain's work

**Who found it.** A model that tried suspected faults on real processes.

**How it showed.** A node restarted on a losing fork, and its honest callers reached it at 16 kB/s. After 50 to 58 s it served its own head, in three runs of three.

**Cause.** An answer of 1,024 headers did not come in 30 s. That counted as a failed proof, so the claims behind it were left out, although their first 64 headers had shown real work.

**Fix.** The node remembers until when the work in an unfinished proof, counted from its oldest header's date, amounts to half of its own chain's hash rate. Until then it does not begin to serve while most counted peers claim more.
Work that is shown again buys no more time. A first try only lengthened the minute that callers have, and changed nothing.

**Test.** `TestANodeServesNoForkWhileItsPeersAreSlowToProveAChainWithRecentWork` and `TestWorkThatIsShownAgainAndAgainHoldsAHeadBackOnlyOnce`. On real processes the node now serves no head, and with quick links the right one after 9 s.

**Cost.** Most of a starting node's peers can hold it for as long as they mine at half of its chain's rate. A line that brings no 1,024 headers in 30 s, under about 100 kbit/s, still never catches up, and now says so.
