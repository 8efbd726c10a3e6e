# The recovery code reached the disk in the clear, and a reload replaced it without a word

**Found by** a model that checked the code against what it relies on (outside-1), and one that tested the wallet (wallet-4).

**How it showed.** Chromium stored a typed code in `Login Data` as a user's name. A customer who saved a code and reloaded made a wallet with another. Any 64 hex digits "recovered" an empty wallet.

**Cause.** A text field stood before a password field. A code that is not in use may not be stored, so each page drew a new one.

**Fix.** Codes are typed into password fields that are marked as one-time codes, and every form with a password has a hidden user's name. The browser notes the address of a code that it has shown. After a second, for a spare key too, the end of the saved one is checked. Digits that open an empty wallet are queried.

Keeping the first code was rejected: before a password is chosen, nothing can encrypt it. So was a check for everyone, which costs each new customer a step against a slip that needs two codes.

**Test.** "a recovery code that is typed reaches no file…" and "a second recovery code is checked…", in wallet.test.ts.
