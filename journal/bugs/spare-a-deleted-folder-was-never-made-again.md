# A deleted folder of spare copies was not made again

**Who found it.** A model that tested the spare copies, before any release had them.

**How it showed.** Once `spare-blocks` was deleted, a running engine kept no copies, though it logged that they would be made again.

**Cause.** The folder was made only at the start, and shelves that had been whole still counted as whole.

**Fix.** When a new file cannot be made for want of the folder, which is within 256 blocks, the engine makes it, forgets what it held, and fills it from the store.

**Test.** `TestAFolderThatIsDeletedIsMadeAndFilledAgain`.
