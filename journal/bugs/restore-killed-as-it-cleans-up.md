# A restore that was killed as it cleaned up could not be repeated

- **Found by** a model that tested the operator's tools.
- **How it showed.** The repeat said that the store "is not empty", though the runbook allows one.
- **Cause.** The store was whole by then, and a repeat knew only how to undo an unfinished move.
- **Fix.** The draft keeps the backup's list of checksums, and loses it last. A repeat with the same list finishes the clean-up and succeeds. It replaces nothing.
  A kill after the clean-up looks like a restore that ended, so that repeat still exits with 1. It now makes any missing peer keys, and says that the node can be started.
- **Cost.** One more small synced file in a restore.
- **Test.** `TestARestoreThatIsKilledAsItCleansUpCanBeRepeated`.
