# Sharing a host out by subnet

**The problem.** Every limit in `platform/p2p` was set for each identity, and identities are free. In the audit 24 of them left
a newcomer no honest peer (A6), one address came to own 94% of a boot node's referrals, four identities filled 2.1 GB of stream
windows (A5), and answers just under 256 KB went out at 42 Mbit/s against a cap of 5 (A9).

**One cap turns the rest into subnet limits.** We had meant to re-key every limit. Capping a subnet's connections (24) and its
new ones (one a second) does most of that at a stroke, in the one place that sees each connection after its handshake. Beyond
that, only the guests' rate limits were re-keyed, since 24 times a peer's allowance would still be too much.

**Memory.**

| Option | Worst case for one subnet | Cost |
|---|---|---|
| Keep 4 MiB windows, allow fewer streams | 24 connections × 16 streams × 4 MiB = 1.5 GB | Honest peers need about ten streams each |
| libp2p's own memory limits | No bound | They count 256 KiB for a stream whatever its first window, and know nothing of subnets |
| 256 KiB windows that grow, charged to the subnet | 40 MiB | A large answer on a new stream waits for a few doublings |

We took the last. At 5 Mbit/s and a 200 ms round trip only 125 KB is in flight, so paced answers lose nothing. A full block that is
fetched by its hash may take some round trips more. That has not been measured.

**Who is chosen.** Bitcoin Core trusts only the peers that it dialled. Our first plan did the same, but two hosts keep one connection
between them, so in a small network whoever started first has dialled nobody. Its free places would then be filled by the only hosts
left to dial, the attackers. So a host with nobody to dial lets its oldest callers stand in, one for each subnet. That gives an
attacker nothing new: a caller that hangs up is in the address book, and would be dialled.

**Bans stay with the identity.** Banning a subnet would let one tenant of a hosting company cut off the rest.

**The panic on closing** was not a race of ours. We forced direct dials to get round libp2p's back-off, and that path asks a closed
swarm for a transport and uses the nil that it gets. Clearing the back-off has the same effect without it.

**Found on the way.** Gossipsub reads a packet of up to 16 MiB from any connection before our filter sees it, and an author sends its
block to every connection that has subscribed, so 96 guests could make a proposer upload 11 MB. Kademlia answered without any limit. Both
libraries now see the host through a wrapper that holds guests to their subnet's share.
