# A proved statement showed a balance of 18 quintillion

**Who found it.** A model that judged a record of requests against the promises.

**How it showed.** An account with 13 earned a fee of 50, and paid 41 in the same block. Its balance wrapped around.

**Cause.** The ledger credits each fee at once, and a feed lists a block's fees after its transfers.

**Fix.** Proved and drafted statements share one sum, which puts the fees first in their block if a debit there exceeds the balance.

**Test.** `TestAFeeThatIsSpentInTheBlockThatEarnsItTakesNoBalanceBelowZero`.

**Cost.** Within such a block, a statement's order differs from the feed's.
