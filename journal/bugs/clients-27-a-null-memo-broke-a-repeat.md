# A null memo broke the repeat of a payment

**Found by.** A model that tested the clients.

**How it showed.** With a table that gives `memo: null`, the repeat of `client.pay` threw a TypeError.

**Cause.** `pays` compared the row as it came.

**Fix.** It compares the bare transfer, as `settle` does.

**Test.** "a store may give null for the fields that a transfer lacks".
