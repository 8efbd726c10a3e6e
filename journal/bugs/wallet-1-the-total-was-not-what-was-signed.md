# The wallet signed more than it showed

**Found by** a model that tested the wallet (wallet-1), one that followed the documents (users-11), and one that tested the guards (guards-1).

**How it showed.** A subscription funded with the total shown was declined, at a fee for each try. "12 50" paid 1250.00 from a button that said only "Pay". A stranger's bundle made the wallet say that its address had been paid before.

**Cause.** Each page gave its own cost beside its order, and none counted deposits. `readMoney` removed every space. The history's bundles counted as ours, whoever had sent them.

**Fix.** `Bill` reads the total and the button's amount back from the order, as it is typed, and the signed transfer must cost just that. Spaces may only part thousands. Only our own steps count as having paid, and names are compared without spaces, punctuation or invisible characters. The balance and the wallet's presence are read again before signing.

**Test.** "the total that is shown is enough…" and "a typed amount is read back…", in wallet.test.ts.
