# An operator's old word applied to a restored archive

**How it showed.** By reading. The runbook says to back an archive up, to set `engine.give_up_history_below`, and that the setting may stay. A restore of that backup into the same home succeeded, and its tip is below the height again. So the next start could take a snapshot or prune, unasked.

**Cause.** The word lapses only while the tip moves forward.

**Fix.** A restore refuses a home whose `node.toml` has the setting.

**Test.** `TestARestoreRefusesAHomeThatWouldGiveUpTheRestoredHistory`.

**Cost.** The operator sets it to 0 before a restore.

**Tried against it.** Nothing. A store that is copied back by hand is not covered, nor a word that is left in a flag or the environment.
