# A restore ignored Ctrl-C and SIGTERM

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, and then in a test. A restore went on after an interrupt, for ever if it was waiting for a pipe or a terminal.
Only SIGKILL ended it, and that leaves its draft, which may be as large as the store.

**Cause.** The program catches both signals, and the restore never looked.

**Fix.** An interrupt fails its next read, or the one that is waiting. It then removes its draft, as after any failure.

**Test.** `TestARestoreEndsWhenItIsInterruptedAndLeavesNoDraft`.

**Cost.** One more copy in memory of what is read.

**Tried against it.** Nothing.
