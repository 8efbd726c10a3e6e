# Backup and restore passed settings that start no node

**Who found it.** A model that tested the fixes.

**How it showed.** With `history = "1h"`, or an empty checkpoint, both exited 0, and the node then ended at once. A restore into a home that had lost only its checkpoint dropped the backup's.

**Cause.** They parsed `node.toml` without checking its values, and only looked whether the checkpoint was there.

**Fix.** Both use a start's checks, but for the signer's settings, which a flag may complete. A lost checkpoint is put back, though never outside the home.

**Test.** `TestBackupAndRestoreReadTheSettingsAsAStartDoes`, `TestARestorePutsBackALostCheckpoint`.

**Cost.** A bad value in `node.toml` must be mended before a backup, even if the node's flags override it.
