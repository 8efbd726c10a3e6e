# On pruned nodes, every payment to an address "may be paid already"

**Found by** a model that tested the clients (clients-22).

**How it showed.** The wallet's Pay page drew a reference, and could then not learn that it was unpaid.

**Cause.** Its request had no date, so the answer needed all history.

**Fix.** It is made by `newRequest`, which dates it by a proved block.

**Test.** "the files work on a host that adds no header…", in wallet.test.ts, requires the date.
