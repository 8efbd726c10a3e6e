# A replaced signer's file counted again

**Who found it.** A model that tested the staking tools.

**How it showed.** A thief's file 5 was heard, and file 4 replaced the key. File 7 then listed the thief's threshold.

**Cause.** Such a file was passed over only while its number was at least the installed one's. Below that it looked like any file of the earlier signers.

**Fix.** Each installation, and each start, renames such files to `.disowned`.

**Test.** `TestAReplacedSignersFileStaysVoidOnceItsNumberIsPassed`.

**Cost.** None. A file whose number had been passed before the upgrade must be deleted from `networks/` by hand.
