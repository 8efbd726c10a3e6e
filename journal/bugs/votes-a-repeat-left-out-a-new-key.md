# A stall outlasted the probation of the key that it needed

**Who found it.** An existing test, once [copied keys](keys-hand-made-copies.md) had a probation too.

**How it showed.** A node's other key had voted in the stalled round. The new key's vote never counted.

**Cause.** The router took the share of both keys for a repeat, and sent the earlier one again.

**Fix.** A share with more signers replaces the one that is awaited.

**Test.** `TestAKeyFromABackupSilencesNoRecordedOne`.

**Cost.** None.
