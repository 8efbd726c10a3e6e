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
// A run plays the newest rules unless it names a version, so every story follows when the rules change.
//
// One goroutine and one random source drive a run, and no map's order reaches an output, so a seed
// replays exactly.
package consensus
