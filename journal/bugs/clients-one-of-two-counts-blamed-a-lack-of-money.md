# Of two runs of `count` at once, one blamed a lack of money

**Who found it.** A model that tested the clients.

**How it showed.** It exited 2, though the account was counted.

**Cause.** The ledger declines a second count, and the command looked only before it sent.

**Fix.** It looks again after a rejection.

**Test.** `TestACountThatAnotherOvertakesHasSucceeded`.

**Cost.** None. The declined bundle still pays its fee.
