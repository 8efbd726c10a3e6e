# `pay --again --save NEW` takes another file's transfer

**Found by** a model that tested the clients.

**How it showed.** The first instalment exited 3. The second, with `--again` and a new file, got the same transfer. Both files exited 0, and the payee had 100 of 200.

**Cause.** `fileIn` resumes a transfer whose outcome was never shown, even with `--again` and a new file.

**Open.** No fix has been tried, and it has no test yet.
