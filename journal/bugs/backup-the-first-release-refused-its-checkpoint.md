# The first release called a backup with a checkpoint damaged

**Who found it.** A model that tested the fixes.

**How it showed.** A home that only the first release had run was backed up by the new program. That release's restore refused it, which barred the way back from an upgrade.

**Cause.** [The checkpoint](backup-without-its-checkpoint.md) had a new name in the backup, and that release refuses names that it does not know.

**Fix.** It is now `networks/restored-checkpoint.json`. That release restores any JSON file there, and its node reads only those that are named as network files.

**Test.** `TestABackupsCheckpointHasANameThatTheFirstReleaseTakes`.

**Cost.** That release leaves the file there, so in a new home the operator must point `consensus.checkpoint` at it.
