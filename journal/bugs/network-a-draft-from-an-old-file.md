# A draft from an old file can undo a newer one

**Who found it.** A model that tested the staking tools.

**How it showed.** `network signers` on an old file, with a higher `--sequence`, dropped the beacon genesis. A node that has not heard of the newer file drafts likewise.

**Cause.** A file holds all the settings, and does not name the one that it was made from.

**Fix.** No node takes a file that drops its beacon genesis or the new rules. A draft overwrites no file with a higher number, and one that skips numbers says what it undoes. A single draft with no `--sequence` has a number that is in use, and is refused for that.
`network install` also refuses a file that brings back an earlier plan or earlier signers, unless it is given `--undo`. It tells from the settings: a file lists the plan of each that it was made from, the home keeps the earlier files, and no command changes both the signers and the handoff.
A model that tested this found that it refused a rightful file at a node that had skipped a desertion. That case now counts only if no number was skipped.
CI found two more, in fault tests that are unchanged: a file that calls the handoff off and names new signers, and one that replaces the plan of the very first file. Both are now taken.

**What is left.** A home that began with the newer file, and is given one that skips a number, takes the earlier signers back. No check can tell: that file is byte for byte the one that would follow a deliberate return to them. Every node that ran the older file refuses it, so it spreads only if such a newcomer publishes it. A file that is copied into a home by hand is not checked either.

Three other remedies were weighed:

- To name the parent in the file. The first release refuses a file with a field that it does not know, and a node that skips a file could not check it.
- To refuse every file that does not list the installed plan. That is also how signers overrule a wrong draft, or a thief's file.
- A record with each signer's key of what it has signed. It cannot tell a published file from a draft that was thrown away.

**Test.** `TestADraftFromAnOldFileDoesNotOverwriteANewerOne`, `TestDraftsFromAnOldFileDoNotUndoANewerOne`, `TestAFileThatInheritsAnOldPlanIsNotInstalled`, and `TestKnownIssueAHomeThatNeverHadTheEarlierSignersTakesAFileThatBringsThemBack` for what is open.

**Cost.** To return to earlier signers on purpose, or to overrule a plan with a file from before it, each operator gives `--undo`.
