# `keys encrypt` left a hard link to the key in the clear

**Who found it.** A model that read the journal for open faults.

**How it showed.** The command exited 0, and the key's other name still held its seed.

**Cause.** The locked file replaces one name, so that a crash cannot lose the key.

**Fix.** A key that has several names is refused.

**Test.** `TestEncryptLeavesNoHardLinkInTheClear`.

**Cost.** The other names must be deleted first.
