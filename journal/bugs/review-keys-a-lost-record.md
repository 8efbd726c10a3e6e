# A lost signing record looked like a key that had never signed

**How it showed.** With `signing/last` deleted or emptied and the chain data gone, a node voted in a stalled round as if its keys were new. It may have finalized there.
With the newer page damaged it fell back to the older, and an export carried that too.

**Cause.** The file that said "the record covers this key" did not say which record, and a missing record was read as an empty one. A damaged page was always taken for a torn write.

**Fix.** A record is made whole, with an id, before it covers any key, and each key's mark names that id. So the loss of either leaves the key with no record.
A damaged page is taken for a torn write only if the store, which is synced first, is no older than the other page. An export from a damaged record carries none.

| Lost, emptied or damaged | The node |
|---|---|
| The chain data | Has its record, and votes |
| The record, or a key's mark | Sits out a stalled round |
| One page of the record | Votes if it has its chain data, and otherwise sits it out |
| The record that a key came with | Sits out a stalled round, unless the key has signed here since |
| `agreed-clock.json` | Takes the start for a reboot |

An old record beside good chain data does no harm, since the node keeps to both. If both are old, that is [an old copy of a whole home](review-keys-an-old-copy-of-a-home.md).

**Test.** `TestNoLossOfFilesMakesAKeyLookAsIfItHadSignedLess`, and on whole processes `TestKeysFromABackupWaitInAStallUntilTheyAreAdopted`.

**Cost.** The format of `signing/` changed. A node that has lost only its record, and has its chain data, now sits out a stalled round too.

**Tried against it.** `TestATornWriteBesideAGoodStoreKeepsNoKeyWaiting`, and a new key that is made after the loss, which starts a new record.
A second reader tore a write at each of the 256 subsets of its sectors. With its store the node always kept its record. A record of the earlier format is refused as damaged, and deleting it leaves the keys with none.
