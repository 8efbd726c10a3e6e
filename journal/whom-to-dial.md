# Whom to dial

**The problem.** `dial-back/1` and `hub/1` made a node dial any address that a peer chose, its own loopback too. On a closer look so did referrals,
look-ups and host records: an address was checked only for its form. Only a handshake is sent, but it reaches services that a firewall was meant to hide.

| Option | Verdict |
|---|---|
| Refuse private addresses unless `test_network` is set | A cluster on private addresses would need a setting that also lifts the limits on subnets |
| Allow them if the node's own address is private | So is that of nearly every machine behind NAT or in a cloud, and those have most to hide |
| Allow an address only from a peer that is itself as near | The strictest. But libp2p's store does not keep who named an address, and a hub's word crosses two processes, so each way in would need its own check |
| Allow a zone once the node has shaken hands there | Chosen. It is one test as the dial is made, after names are resolved, and needs no setting |

Boot nodes are dialled where the operator named them, which gives a cluster its first handshake. A node with none goes by its own address.

**What it costs.** A node that has had one private peer dials any private address that any peer names, as before. So does one whose calls come through a local port forwarder.
Two nodes behind one NAT that boot only from public nodes no longer find each other by their private addresses, unless one names the other in `boot`.
