# A restored node did not start if its settings named a checkpoint

**Who found it.** A model that followed up suspected bugs.

**How it showed.** The restore exited 0, and `larchmont node` then exited 1.

**Cause.** A backup held the setting, and not the file.

**Fix.** It holds the file too. A restore puts it in the new home under a fixed name, since a forged backup could otherwise write anywhere. If the settings still would not start a node, as with an older backup, the restore says what is missing.

**Test.** `TestARestoredHomeHasTheCheckpointThatItsSettingsName`.

**Cost.** Such a `node.toml` is rewritten, and loses the operator's comments.
