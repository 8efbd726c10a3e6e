# A draft undid a file that its node had only heard of

**Found by.** A model that tested the staking tools.

**How it showed.** A second `beacon-genesis` split the validators between two beacon chains. Another draft brought a replaced signer back.

**Cause.** `Draft` took its number from the newest kept file, and its content from the installed one.

**Fix.** It refuses while a newer file is kept. `--sequence` overrules that, since signers must be able to replace a wrong file without installing it. A node that has not got the newer file still cannot know of it.

**Test.** `TestADraftNeverUndoesANewerFileUnawares`.

**Cost.** Replacing a file that is not installed takes `--sequence`.
