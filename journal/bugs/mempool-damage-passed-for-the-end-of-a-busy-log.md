# Damage passed for the end of a busy node's log

**Who found it.** A model that tested the fixes.

**How it showed.** After 30,000 payments, one bit flipped 320 KB before the end of the write-ahead log lost 650 of 1,000 pending transfers. No salvage began.

**Cause.** Pebble tells damage from a torn end by a synced offset in later chunks, which lags after large commits. So the store opened without all that followed, and the tail's copy had only the last 350 rows.

**Fix.** If the name of the tail's copy is above the store's last row, a start copies the write-ahead logs aside before it opens the store for writing, and salvages them. Setting the whole store aside would have forgotten which transfers had expired.

**Test.** `TestAFlippedBitFarFromTheEndOfABusyLogLosesNothing`.

**Cost.** Such a start needs room for the copies, and checks every signature in them. Damage to rows that are newer than the copy's name, at most about a second's, still looks like a torn write.
