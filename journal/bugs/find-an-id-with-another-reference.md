# `find ID --reference R` passed any transfer

**Found by** a model that followed up other testers' leads.

**How it showed.** It exited 0 for a transfer with another reference, so a script that held a customer's id against its order passed any payment.

**Cause.** With an id, the list's filters were dropped.

**Fix.** Another reference exits 2. `--since` and `--after` are refused with an id.
A rejected transfer is still found with exit code 0, and shown as rejected, since 2 is promised to mean that there is no such transfer.

**Test.** `TestFindHoldsAnIdAgainstTheReferenceThatIsGiven`.

**Cost.** None.
