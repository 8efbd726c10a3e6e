# A backup of a running engine could succeed, and not open

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, by reading how Pebble makes a checkpoint, and then in a test that holds up the copy of the log. The checkpoint was made without an error,
and opening it said `store is corrupt`. A backup of it would have exited 0 and passed every checksum of a restore, and nobody would have known until the original was gone.

**Cause.** Pebble writes a new log over an old file, and a checkpoint copies that file while it is being written. Past the log's end the copy gets the old log's bytes.
If the copy is held up just there, as on a busy disk, the writer overtakes it. The copy then has a hole, followed by writes that say that the hole was synced, which is how Pebble tells damage from a torn end.
The window is narrow, and it was not seen on a real disk.

**Fix.** No log is written over another. A file that only grows can be copied at any pace, and the copy is a beginning of it.
Four crash tests and the lab's bad disk had each dealt with reused logs by themselves, and that code is gone.
The chain's crash test still has one case that writes a log over another, since a store that an older build left may hold such a log.

**Test.** `TestACheckpointOpensThoughTheWriterOvertakesTheCopyOfItsLog`, beside a control in which it does not.

**Cost.** Each sync of a store's log must now record the file's new size too. A synced write of 20 kB took 0.4 to 0.6 ms, where it had taken 0.2.

**Tried against it.** The crash tests of the chain, the accounts and the rows, which cut the power at every write.
