# On a pruned chain, a liar kept a block from being found by its time

**How it showed.** Found by a fresh reviewer of the merchant's tools. The honest node kept the last fifth of the chain, and the block that was wanted lay within that. A liar served those blocks truly, and said `busy` of older ones. The Go search failed at once, and would on every try.
A statement needs that search, and so does `now` after a slow answer. A liar that said nothing cost a minute for each guess, in both libraries, which is all the time that a statement has.
One node's `history_unavailable` could also end `webhooks` after an early restart.

**Cause.** The search halves the whole chain, so its first guesses are pruned. It went on only if the first refusal was `history_unavailable`, and only once every node had refused.

**Fix.** A guess that fails, or takes over 5 s, is taken to be too old. If the search ends on such a block, it is asked for again with full patience, and the search goes on below it if need be.
History is called missing only if every upgraded node says so.

**Test.** `TestALiarCannotKeepARecentBlockFromBeingFoundOnAPrunedChain` and its twin in the SDK, which failed before the fix.

**Cost.** On a line so slow that a block takes over 5 s, some guesses may be wasted. The patience grows to twice the slowest answer.

**Tried against it.** `TestTheBlockBeforeAMomentIsFoundHoweverSlowTheArchiveIs`: forty random moments, with an archive that takes 1, 8 or 50 s beside a node that refuses everything.
