# A restored archive was pruned by a setting that had stayed in the environment

**Who found it.** A model that tested a node's home.

**How it showed.** The restore exited 0, and the next start pruned.

**Cause.** A restore looked for `give_up_history_below` only in `node.toml`. It cannot see a service's flags or environment.

**Fix.** A restore marks the store. The engine refuses a marked store while the setting is given, and a start without it clears the mark.

**Test.** `TestAnEarlierWordToGiveUpHistoryDoesNotApplyToARestoredStore`.

**Cost.** To prune a restored store on purpose takes one start without the setting, which also names the height.
