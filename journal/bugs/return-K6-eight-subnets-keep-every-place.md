# Peers in eight subnets kept every place of a service for good

**How it showed.** Eight subnets each sat in one of a service's eight places. An honest peer's 300 requests in ten minutes were all turned away. So no node would get a checkpoint or a snapshot.

**Cause.** A subnet with one place yielded it to nobody.

**Fix.** It yields to a newcomer that has lately sat 30 s less. Half of that time is forgotten every five minutes.

**Test.** `TestAPeerIsAnsweredThoughOtherSubnetsSitInEveryPlace` (slow). The peer is answered 30 s after eight subnets sit down, and 60 s after sixteen do.

**Cost.** When every place is taken, an honest node that has fetched for long can lose an answer to a newcomer. Sitters that also read still take their share of the uplink.

**Tried against it.** Sixteen subnets that ask again every millisecond. With twelve that keep asking for a checkpoint, a node has one within a minute, even if its block is full
(`TestANodeGetsACheckpointThoughManySubnetsKeepAskingForIt`). It was not played against an engine's snapshot.
A second reader played the other half of the limit, in which four subnets hold a server's four old snapshots. It is [mended too](known-K6-four-subnets-hold-the-snapshots.md).
