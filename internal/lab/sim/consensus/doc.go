// Package consensus runs the production consensus core in a seeded world that tries to break it.
//
// Real: the core, its verifier, the validator registry, the handoff rule and every encoding that is
// hashed. Modelled: the driver, disks, links, vote collection, engines, and signatures, which are
// hashes that only their owners' code computes.
//
// A run has two acts. In the first, anything may go wrong at any time: delay, loss, duplication,
// partitions, crashes that lose unsynced writes, old and empty disks, machines put back with their
// memory, clocks that are stepped or start wrong by seconds, hours or years, slow and failing
// engines, deposits and exits, rival, withheld and shadow work blocks, and attackers who, together
// with the hosts that may lose their disks, hold less than 1/3 of every set. In the second, exactly
// 2/3 of the stake (or, where no validators add up to that, the least above it) is healed and the
// rest silenced, and a new payload must become final everywhere within 3 epochs. The audit checks
// safety at every step of both.
//
// The audit's promises are:
//
//	final           all final blocks lie on one chain, each era has one set, and every proof satisfies a light client
//	no_double_vote  no honest host signs two things that conflict, or finalizes what it waived, but in the case that rule 12
//	                admits; version 4 slashes nothing but a fork; none votes after a start before anything fresh is certified
//	durable         nothing leaves a node before rule 8's sync
//	kept            a block that attackers could notarize is on an honest disk, until such a disk has a later one
//	validated       only payloads that the node executed get its vote, and only valid and sealed ones become final
//	one_terminal    those extend a terminal block
//	conserved       the registry accounts for every unit in the staking account
//	clocks          no node signs or serves while its clock is behind a certificate, and no block is final long before its slot
//	labelled        no lease outlasts rule 13's silence, and every healed node gets one again
//	live            finality returns as above, and no honest node takes its own votes for a twin's
//
// The slow tests add a sharper attacker, which sees every vote and reaches any node at once (siege_test.go).
//
// A run plays the newest rules unless it names a version, so every story follows when the rules change.
//
// One goroutine and one random source drive a run, and no map's order reaches an output, so a seed
// replays exactly.
package consensus
