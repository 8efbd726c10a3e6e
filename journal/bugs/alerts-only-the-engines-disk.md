# `LarchmontDiskLow` watched only the engine's disk

- **Found by** a model that tested homes, by reading.
- **How it showed.** With `engine/` on its own disk, the disk of the signing record, the mempool and the consensus store could fill with no alert. So could a signer's.
- **Cause.** `larchmont_disk_free_bytes` measured one folder, and a signer had no such metric.
- **Fix.** It is the least free space of the home and the three stores, as is `disk` in `/v1/handoff` and in the checklist. A signer reports its home's.
- **Test.** `TestTheReportNamesTheFullestOfTheNodesDisks`.
- **Cost.** A home on a disk of under 10 GB now raises the alert, even if the engine's is large.
