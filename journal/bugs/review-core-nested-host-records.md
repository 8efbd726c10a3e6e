# Nested host records could fill every node's directory

**How it showed.** Found by a reviewer of the vote collector, on one directory. A host with 48 keys signed 48 records, each older than the last and with one key more. All were kept, and they named 1,176 keys.
That grows with the square, so by arithmetic 2,000 keys put 96 MB in each node's memory and on its disk. A newcomer fetches a megabyte at a time, with the honest records shuffled among those.

**Cause.** A record was kept whole for as long as it was the newest for one key.

**Fix.** A record is kept only while newer ones leave it at least half of its keys, so all of them together name at most twice the set. When one is dropped, the keys are given out afresh, newest record first.
That also mends a lesser fault: a key whose record named a departed one did not go back to an older record, so nodes with the same summary could differ about its host.
The 5 s between two records of a key are now kept with the key, since they must outlast a dropped record.

**Test.** `TestNestedRecordsTakeNoMoreRoomThanTwiceTheirKeys`, `TestAKeyWhoseRecordHasLostMostOthersTakesAnyClaimAfterTheWait` and `TestAKeyGoesBackToAnOlderRecordWhenTheNewerNamesOneThatHasLeft`.

**Cost.** When over half of a host's keys move away, the rest have no record until it signs again. Whoever holds the secrets of over half of a host's keys can keep it so, with the greatest sequence,
until the host is run without those. A record that shares no key with another's cannot be touched.

**Tried against it.** A first fix only marked such a record as void. Nodes that had seen the same records in another order then gave keys to different hosts, with no difference in their summaries.
`TestDirectoriesThatSawOverlappingRecordsInAnyOrderComeToAgree` found that, and now passes its 200 pairs. It was not played on whole nodes.
