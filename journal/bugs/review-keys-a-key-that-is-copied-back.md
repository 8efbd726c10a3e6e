# A key that was taken out and copied back kept its old record

**How it showed.** Found by a reader of the fixes to keys. A key's file was taken out of its home by hand, and later put back. The home's record still passed for all that the key had signed, so it would not have sat out a stalled round in which it may have finalized elsewhere.

**Cause.** A key's mark named the record, and said nothing of the key's file.

**Fix.** The mark now names the birth of that file too, which a copy does not keep. A file that is renamed away and back keeps its birth, but it and its folder have both changed, and the mark shows that as well.
And a node that hears a quorum while a key's file is missing takes the mark away. A `keys/` that is mounted late, and for which the chain waits, meets none of the three.
A running node renews the marks of the keys that sign, so a tool that rewrites their files does no lasting harm.

Nothing shows a key that ran elsewhere while its node was off and its file stayed in place. Nor is a rename noticed then if it was of the whole folder, or a new key came meanwhile: a change of rights leaves the same traces.

**Test.** `TestAKeyHasItsRecordOnlyIfItsFileHasStayedInPlace`, and on whole nodes `TestAKeyThatWasAwayWhileAQuorumWentOnHasNoRecord`. What is left is `TestKnownIssueAKeyThatRanElsewhereWhileItsHomeWasUntouchedKeepsItsOldRecord`.

**Cost.** The names of marks changed, with no migration. So the keys of a home from an earlier commit have no record, and a chain that needs them waits for `validator adopt` after the upgrade, as the tester of the fixes to keys showed. No release had the old names. Key files that are made anew while the node is off, as on a tmpfs, have no record, so a blackout that needs them waits for `validator adopt`.
So do keys that are given other rights while the node is off, if another key is removed then too.

**Tried against it.** `TestKeysThatAreMountedLateAfterABlackoutNeedNoOperator` and `TestAKeyThatGoesOnSigningKeepsItsRecordThoughItsFileIsReplaced`.
The first draft did not count the folder's files. It silenced the old keys of a home into which one was restored, and whose rights were then mended: `TestAKeyFromABackupSilencesNoRecordedOne` failed.
A second reader found that [a key which could not be opened](review-keys-an-unreadable-key-kept-its-record.md) kept its record. The promises' scenarios `records` and `halves` held.
