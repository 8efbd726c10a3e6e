# A backup of 10 kB could fill a disk

**Who found it.** A model that tested the guards against bad input.

**How it showed.** A restore had written 500 MB of a hole of 100 GB, and was going on.

**Cause.** Go's reader calls a sparse file of the PAX format regular, and reads its holes as zeros.

**Fix.** A header with sparse records is refused. No backup has one.

**Test.** `TestARestoreDoesNotFillTheHolesOfASparseFile`.

**Cost.** None.
