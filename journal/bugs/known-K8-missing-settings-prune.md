# A node without its node.toml pruned what it had been keeping

**How it showed.** An archive was started with `node.toml` missing. It ran on the defaults and pruned all but a week, and its fees went to nobody. A restore into a home made by `node init` pruned likewise.

**Cause.** A missing file stood for the defaults, and only the settings said that a store was an archive's.

**Fix.** `node`, `engine` and `consensus` refuse a home whose `node.toml` is missing or empty. [An archive's store remembers](disks-1-archive-jumps-in-its-first-run.md) what it is, and the engine refuses to start on it with settings that prune, until `engine.give_up_history_below` is set. A `history` under 70 minutes, such as `6m` for six months, is refused, where it used to be raised to that.

**Test.** `TestANodeDoesNotStartWithoutItsSettings`, `TestAnArchivesStoreIsPrunedOnlyOnItsOperatorsWord` and `TestABadSettingIsNamedAndMakesNoHome`.

**Cost.** A home needs `node init`, even if all its settings come from flags. Turning an archive into an ordinary node takes one more setting.

**Tried against it.** After the refused start, the test starts the archive again and asks for its old receipt and balance. A node that is no archive still follows whatever `history` its `node.toml` gives. A second reader had such a node lose its history to a restore, and started one on a file that was cut short: [both are mended](review-disks-a-long-history-is-pruned-unasked.md).
