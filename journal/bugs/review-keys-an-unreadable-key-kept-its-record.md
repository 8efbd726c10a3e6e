# A key that could not be opened kept its old record

**How it showed.** Found by a reviewer of the fix. A node was started with a wrong `keys/password`, and followed a chain that went on without its key. Afterwards the home's record still passed for all that the key had signed.
But its operator may have run it elsewhere meanwhile, from a backup. Back at home it would then not sit out a stalled round in which it had finalized.

**Cause.** A node that heard a quorum took away only the marks of keys [whose files were missing](review-keys-a-key-that-is-copied-back.md), and none at all if any file could not be read.

**Fix.** It takes away the marks of all keys that it runs without.

**Test.** `TestAKeyThatCouldNotBeReadWhileAQuorumWentOnHasNoRecord`, on whole nodes. The other two nodes are its control.

**Cost.** If the chain stalls before such a key has been mended and has voted, and needs it, it waits for `validator adopt`.
So does a key that is created or adopted in just the seconds before a node first hears a quorum, if the node has yet to open it then.

**Tried against it.** `TestKeysThatAreMountedLateAfterABlackoutNeedNoOperator`: where the chain waits for the key, no quorum is heard, and it keeps its record.
