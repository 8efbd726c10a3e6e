# The wallet sent a saved transfer for a request that a friend had paid

**Found by** a model that tested the connectors (connectors-10, connectors-11), and one that tested the wallet (wallet-9).

**How it showed.** A phone lost its signal at the till, and a friend paid. Opening the wallet paid again, and said "Nothing more was sent". After the expiry it said "Not paid".

**Cause.** The wallet asked whether a request was paid only before signing. Three places sent saved transfers, and the request was not saved.

**Fix.** One loop in `Payments` sends, and [asks first](../wallet-asks-before-it-sends.md). A transfer that failed is shown only after the same question. The page no longer says that it can be closed.

**Test.** "a transfer that this release saved is not sent once…", its twin for the first release, and "a request that someone else paid is not called unpaid…", in wallet.test.ts.
