# After a relaunch, a moved key silenced the node that took it

**How it showed.** The export had the abandoned chain's round 174, under the new chain's id. The importer barred all its keys until then.

**Cause.** The export was made from `signatures.log`, and told the chains apart by the time of signing.

**Fix.** It is made from the signing record, which names its beacon chain. That is also synced, where a power cut could take the log's last lines.

**Test.** `TestWhatWasSignedOnAnAbandonedBeaconChainDoesNotMoveWithAKey`.

**Cost.** An export bars the turns of all the old node's keys, and not only of those that move. They are past, unless its clock was fast.

**Tried against it.** Nothing more.
