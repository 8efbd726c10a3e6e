# `keys encrypt` left a key in the clear if it was named by a link

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, and then in a test. The command succeeded, and `keys show` said that the key was encrypted. The file that the link had led to still held the seed.

**Cause.** The new file was renamed over the link.

**Fix.** The command follows links first. Other writes do not, since a link in a home could then turn them on a key.

**Test.** `TestEncryptingAKeyThroughALinkLeavesNoPlainCopy`.

**Cost.** None.

**Tried against it.** Nothing. A hard link is a copy like any other, and stays plain.
