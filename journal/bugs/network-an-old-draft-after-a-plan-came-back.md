# An old file's draft called off a day that had been set again

**Who found it.** A model that tested the operator's tools.

**How it showed.** The day was set, called off, and set again with the same threshold. `network install` then took a change of signers that was made from the file that called it off, and the node had no threshold.

**Cause.** [The check](network-a-draft-from-an-old-file.md) held that a file which lists the home's plan was made from the home's file. Once a plan has come back, older files list it too.

**Fix.** The list is proof only if the home's file does not list its own plan. Otherwise the rule is the one for a day that is called off: no command changes both the plan and the signers, so a file that does is refused.

**Test.** `TestAFileThatInheritsAnOldPlanIsNotInstalled`.

**Cost.** Signers who change both by hand, after a file whose plan was not new, need two files or `--undo`.

**A further cost,** which a model that tested the fix found. If a plan that has come back is called off again, a home that misses that file refuses the next one that names new signers, until it is given `--undo`.
Plans and signers cannot tell that file from an old draft that skips a number. We kept the refusal, since it changes nothing and names its remedy, where the draft would cancel a handoff in silence.
`TestKnownIssueAHomeThatMissedAFileRefusesTheNextOnceAPlanHasComeBack`.

**Looked at again, and left.** The two files can have the same plan, list of earlier plans, signers and number, so no rule of `install` can tell them apart. A file would have to name its ancestors, which changes a signed format.
