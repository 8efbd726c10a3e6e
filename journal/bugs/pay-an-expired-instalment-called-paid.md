# An instalment that expired unseen was called paid

**Found by** a model that tested the clients.

**How it showed.** `pay --again` exited 3, and its transfer expired. The repeat that it advised exited 0 with the first instalment's id, and the payee had 100 of 200.

**Cause.** Having found the expiry, the repeat looked through all the transfers of that reference, and took an earlier one that was paid.

**Fix.** It looks only at those signed after the expired one. To act as if `--again` had been given would let two repeats at once pay twice.
A run that ends between noting the expiry and saving the new transfer left the next to answer as before, [until that was mended too](pay-again-stopped-before-signing.md).

**Test.** "an instalment expired unseen" in `TestWhatARepeatOfPayPays`, which failed before the fix. On a devnet the payee now has 200.

**Cost.** None.
