# A backup leaves out the checkpoint, and a running store that lacks a file gives none (no bug)

**How it showed.** Two leads of the tester of the operator's tools. By reading: a restored `node.toml` may name a `checkpoint.json` that the backup does not hold.
On real processes, once: with a blob file deleted, the engine mended the blocks that it was asked for, and `node backup` still said `store is corrupt: delete …`.

**Cause.** Both are as they should be. A checkpoint must be recent, and the home's is as old as the node's first start. Restored with the setting, it would have an empty consensus store trust validators
who may have been paid out. Without it the consensus process refuses to start, and says what the file must hold.
And the engine mends a block when it reads it, so the missing file still stands for every block that nobody has asked for. The store is damaged, and to call a copy of it a backup would be the wrong answer.
The command fails, replaces no earlier backup, and gives the remedy.

**Fix.** None to the program. The runbook now says both.

**Test.** None is new.

**Cost.** A running node whose store has lost a file makes no backup until that store is replaced.

**Tried against it.** The tester also cut the blob file short. That backup was written: a backup copies files, and does not check the blocks in them.
