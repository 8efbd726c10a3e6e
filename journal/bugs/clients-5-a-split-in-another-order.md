# A split was paid twice if its repeat named the payees in another order

**Found by.** A model that tested the clients.

**How it showed.** 900 and 100 became 1,800 and 200, with one reference and one folder.

**Cause.** A bundle was filed only under its first payee, unless it used a grant.

**Fix.** `Transfer.Names` alone says what a transfer's names are, and it is filed and marked under each. A capture's shares have none, since their reference is the hold's.

**Test.** `TestASplitIsPaidOnceInWhicheverOrderItNamesItsPayees`.
