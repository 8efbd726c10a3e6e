# A repeat that could not read a file exited 1, though the first run had paid

**Found by** a model that tested the exit codes.

**How it showed.** `pay` paid and exited 3. With its checkpoint or network file damaged, the repeat exited 1, after which a script may pay in another way.

**Cause.** Only a signal and a silent node were known to cut a repeat short. The same fault lay in an unreadable key, saved transfer, receipt, sheet or record, in a payroll that another run had locked, and in every command that pays.

**Fix.** Such failures are marked where the file is read, and the wrapper of all paying commands makes them exit 3. They exit 1 if the run has found that it must sign anew, or if there is no place where an earlier run could have saved.

**Tests.** `TestARepeatThatCannotReadAFileHasNotFailed`, `TestARepeatThatCannotReadItsCheckpointHasNotFailed` and `TestAPaidReferenceThatCannotBeCopiedToItsFileHasNotFailed`.

**Cost.** A mistyped path exits 3 on a machine that has paid before, and always in `refund`, which saves nothing. The error names the file.
