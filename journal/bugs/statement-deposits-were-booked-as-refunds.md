# The books showed a refund of 3.00 as 3.02

**Who found it.** A model that tested the clients.

**How it showed.** The shop's books had -3.02 to the customer, whose own had 3.00. A sponsor's had a refund of 0.02.

**Cause.** A step's line kept the deposits for its rows, which the fee's payer bears.

**Fix.** In `books` and `ofx` they are a fee's line after the step. In the bundle's first line they could take a balance below zero.

**Test.** `TestTheBooksShowAStepsDepositsAsAFeeOfWhoeverPaidThem`.

**Cost.** One more line. The ledger's format is unchanged, since it has both the amount and the debit.
