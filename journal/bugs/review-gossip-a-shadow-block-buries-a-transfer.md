# A legacy node lost a transfer that it had mined before the real chain would take it

**How it showed.** With no fault, 5 of 30 payments from accounts that had just been funded through a legacy miner never reached the real chain. And of 10,000 that one took while it was cut off, 1,808 did not.
Found by the tester of the core, on real processes.

**Cause.** A legacy node sent a transfer once. Its peers refused it, since the real chain did not have the funding yet. Before it was due to be offered again a shadow block had it, and the mempool let go.
After that only a new peer was sent it, and only if it was among the last 8,192.

**Fix.** While any peer says that it has handed off, a legacy node reads its blocks back, and offers their transfers to one such peer each second, until they expire.
It leaves out those that came from such a peer. Its legacy neighbours' are among them, since they may have no other way out, but its own clients' go first.

**Test.** `TestATransferThatTheRealChainRefusedAtFirstReachesItFromAShadowBlock` and `TestALegacyNodeThatWasCutOffPassesOnMoreThanItsWelcomeHolds`.
On two whole engines, `TestALegacyNodeOffersWhatItsBlocksHoldOnceAPeerHasHandedOff`.
The bound of 131,072 that this left [has gone too](promises-a-legacy-node-forgets-older-transfers.md).

**Cost.** Only on the old rules. Up to 45 MB, and about as much again while the blocks are first read. The node cannot tell what the real chain has, so it offers that too: up to 1,024 ids a second,
and 200 KB a second if the peer has forgotten them all, and asks for them. All are by arithmetic. A peer that lies can bring that on before the handoff.

**Tried against it.** The tester's cases, on real processes: 30 of 30 payments were final, and 10,000 of 10,000 within 16 s of the heal. So were 12,000 when the node was also killed and restarted during the cut.
