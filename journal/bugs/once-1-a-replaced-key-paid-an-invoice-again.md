# A treasury paid an invoice again after a key was replaced, or if an approver cheated

**Found by.** A model that tested grants, and again one that tried designs for paying once.

**How it showed.** Ana and Ben paid 700. Ben's key was replaced, and the new key and Cai paid it again. One approver with an empty payments folder could likewise have each of the others sign it. The guide had gained advice to copy a folder, which was no fix.

**Cause.** `approve` asked only the signer's folder, and two quorums need not share an honest key.

**Fix.** Each bundle under a grant begins with [a mark](../marks.md), which the ledger takes once. `approve` refuses a proposal whose marks are not exactly those due, and asks the nodes first.

**Test.** The chapter "whichever officers sign" of `TestAnAccountPaysAPayeeAndReferenceOnce`, in which no officer keeps a folder.
