# A partition lasted for good if the nodes restarted during it

**How it showed.** Two sides of 23 hosts had 197 links before a cut. All restarted during it, with the boot nodes gone. Forty minutes after it healed they had none.

**Cause.** Lost peers are dialled for ever, but being lost was not remembered across a restart. A host that has its eight peers dials nobody else.

**Fix.** The first eight remembered peers that fail their first dial count as lost.

**Test.** `TestSidesOfACutRejoinWithoutBootNodes` (slow).

**Cost.** After a restart up to eight dead hosts are dialled every second, and after 15 minutes every ten. One that answers displaces a peer that was chosen later.

**Tried against it.** The review's other case, of 100 hosts whose boot nodes are alive and full, now rejoins too.
A second reader found that hostile hosts in the file could [take every chosen place by refusing quickly](review-net-quick-failures-outrank.md), which is mended.
