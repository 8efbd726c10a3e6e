# Gossip to a peer could stop for as long as the two stayed connected

**How it showed.** Found by the tester of [the fix to fetches by hash](review-core-fetches-by-hash-starve-the-catch-up.md), on real processes. A link between two nodes reset each connection after 16 KB, some 70 times.
In three runs of eight, neither node heard a gossiped block in the minute after it was mended.

**Cause.** Two hosts that dial each other have two connections, and one can outlive the other. When gossipsub's stream to a host ends, it forgets that host's topics, and hears of them again only if the host's own stream is new too.
And it reopens its stream four times in ten minutes at most. Either way it sends that host nothing more until there is a new connection. In a large network other peers hide that.

**Fix.** A host hangs up on a peer to which gossipsub has had no stream for 16 s, or whose topics it has forgotten for as long (`p2p/revive.go`). Whichever had chosen the other dials again.

**Test.** `TestGossipResumesAfterItsStreamIsLostWhileThePeerStaysConnected`, with one loss and with five. Its control is `TestAPeerIsNotHungUpOnForBeingQuietOrForLeavingATopic`.

**Cost.** Gossip to that peer is still dead for those 16 s, and the hang-up fails the requests that are out to it. On a line so full that gossip cannot begin in that time, the peer is dialled anew each time.
A peer can bring this about only for its own connection.

**Tried against it.** The tester's script, on the tester's commit with only this fix added. In two runs of eight a node hung up, once for each of the two causes, and gossip flowed afterwards in all eight.
