# A stop while the disk stalled made the engine panic

**How it showed.** Found by the tester of the fixes for disk faults, on real processes. With each read delayed by 7 s, SIGTERM ended in a panic as the store was closed. Nothing was lost.

**Cause.** After 5 s the private socket's server was closed, which does not wait for its calls. One of them was still reading the store.

**Fix.** The server returns only once its calls have.

**Test.** `TestNoCallOutlivesTheServer` in `localhttp`.

**Cost.** A stop takes as long as the stalled read does.

**Tried against it.** A new tester ran the script seven times with no panic, on a younger chain and with no run of the old code beside it. No stop hung, during a backup, a catch-up or a stall of the disk.
