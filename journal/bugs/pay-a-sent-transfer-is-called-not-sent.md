# A finalized transfer was "signed, and not sent"

**Who found it.** A model that tested the clients.

**How it showed.** `pay --sign-only` said so when it was repeated after the file had been sent.

**Cause.** It printed one line, whether it had signed or found a file.

**Fix.** Only a new signature is called not sent.

**Test.** `TestOnlyANewSignatureIsCalledNotSent`.

**Cost.** None.
