# A backup exited 0 with a lost or empty node.toml

**Who found it.** A model that tested a node's home.

**How it showed.** The restored node said to restore that file from a backup.

**Cause.** The backup copied whichever settings it found, and read none.

**Fix.** It first reads `node.toml`, `network.json` and the record of the installed file, as a start does.

**Test.** `TestABackupFailsIfItsSettingsWouldNotStartANode`.

**Cost.** Such a file must be mended before the store can be backed up.
