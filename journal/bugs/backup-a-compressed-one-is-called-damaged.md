# A compressed backup was called damaged

**Who found it.** A model that tested the backups.

**How it showed.** `node restore` of a sound backup that had been through `gzip` said to use another.

**Cause.** Every error of the tar reader was taken for damage.

**Fix.** A file that does not even begin as a tar file is called that, with the advice to unpack it.

**Test.** `TestACompressedBackupIsRefusedWithThatCause`.

**Cost.** None.
