# A draft from an old file can undo a newer one

**Who found it.** A model that tested the staking tools.

**How it showed.** `network signers` on an old file, with a higher `--sequence`, dropped the beacon genesis. A node that has not heard of the newer file drafts likewise.

**Cause.** A file holds all the settings, and does not name the one that it was made from.

**Fix.** In part. No node takes a file that drops its beacon genesis or the new rules. A draft overwrites no file with a higher number, and one that skips numbers says what it undoes. A single draft with no `--sequence` has a number that is in use, and is refused for that.
A plan or a change of signers can still be undone by the second of two drafts. Three remedies were weighed, and none was built:

- To name the parent in the file. The first release refuses a file with a field that it does not know, and a node that skips a file could not check it.
- To refuse a file that does not list the installed plan. That is also how signers overrule a wrong draft, or a thief's file.
- A record with each signer's key of what it has signed. It cannot tell a published file from a draft that was thrown away.

**Test.** `TestADraftFromAnOldFileDoesNotOverwriteANewerOne`, and `TestKnownIssueDraftsFromAnOldFileUndoANewerOne` for what is open.

**Cost.** None.
