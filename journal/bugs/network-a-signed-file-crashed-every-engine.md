# One signed file, which nobody installed, crashed every engine, and again at each start

**How it showed.** Found by a model that tested the guards against bad input, on real processes. A thief of the signers' keys offered a file whose beacon genesis had 65,537 validators.
Each engine saved it and panicked, and panicked again whenever it started.

**Cause.** `ParseRevision` checked only who signs. The store then hashed the handoff section, and the encoder panics on a list that is over its limit. A signature had been taken to mean that the content was sound.

**Fix.** `ParseRevision` makes every check that needs no genesis, by the function that `File.Check` uses. A home that holds such a file passes over it.
A refused file also ended the reading of that peer's list, and so hid the later files, such as the true signers' answer. It no longer does.

**Test.** `TestASignedFileThatNoNodeCouldRunIsNotKeptAndHidesNoLaterOne`, `TestAHomeThatHoldsAFileWhichNoNodeCouldRunOrAVastOneOpens`, and `FuzzAnySignedFileIsKeptOrRefused`, which signs whatever parses.

**Cost.** A file whose beacon genesis needs a newer release is now reported but not passed on.

**Elsewhere.** We read each call of a `Must…` function and each `panic` outside the lab. Whatever was decoded from SSZ can be encoded again, so the danger is a list that comes as JSON.
A transfer's memo, a set's members and a vote's signers are checked first. [A host record on the signer's link](signer-a-node-could-crash-it.md) was not. That link and the operator's checkpoint now have fuzz targets.
