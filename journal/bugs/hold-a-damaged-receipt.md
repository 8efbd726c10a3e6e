# A damaged receipt made an open hold look closed

**Found by** a model that tested the clients.

**How it showed.** With one digit of the kept receipt changed, `hold show` said `closed`, and `hold capture` was declined.

**Cause.** A hold's id comes from all of its transfer's terms, and nothing checked them.

**Fix.** They must give the receipt's id on this chain.

**Test.** `TestADamagedReceiptNamesNoHold`.

**Cost.** None.
