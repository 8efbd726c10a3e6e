# After the remedy for another beacon genesis, a validator stayed banned for ten minutes

**How it showed.** Found by the tester of the operator's tools, on real processes. A node was given the wrong draft of the beacon genesis, and then mended as the runbook said. It had no consensus peers, and was told to open its port.

**Cause.** Consensus processes of two geneses become peers, since the handshake names only the chain. Each then takes the other's host record for a forgery, and bans an identity that the remedy kept.

**Fix.** The remedy now replaces that identity.

**Test.** None in the project, since only the runbook changed. With that step the tester's node served in 4 s.

**Cost.** Such a node has a new boot address.

**Tried against it.** To name the genesis in the handshake was weighed, and not built: the lab's strangers would have to learn it in mid-run, and the node would still be without peers and told to open its port.
