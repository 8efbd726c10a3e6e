# Two machines paid one request at the same moment (partly open)

**Found by.** A model that read the wallet's guide, and one that tried designs for paying once.

**How it showed.** Two machines with one key each paid 700 for one request, in 3 runs of 3.

**Cause.** Each asked the nodes, which show only what is final.

**Fix.** A bundle carries its [mark](../marks.md), and `pay` sends a plain payment's ahead of it. Two different accounts can still both pay, and so can a payment that has no mark: the journal entry has what was tried.

**Test.** The chapters "if two machines pay at once", "if a machine dies after its claim" and "though the nodes list nothing" of `TestAnAccountPaysAPayeeAndReferenceOnce`. `TestKnownIssueTwoAccountsBothPayARequestAtOnce` shows what is left.
