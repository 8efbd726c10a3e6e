# The shop never shipped an order that was paid while its file could not be read

**Found by** a model that tested the connectors.

**How it showed.** The folder of orders was unreadable for a few seconds. The shop logged "pays for no open order", answered 200, and left the order open.

**Cause.** `existsSync` is false after any error, so an unreadable file passed for a missing one. So did an empty file.

**Fix.** Only `ENOENT` means that there is no file. Anything else throws, so the event is postponed or delivered again.

**Test.** "the shop takes only a missing file for no order", in `sdk/typescript/test/shop-store.test.ts`.

**Cost.** None.
