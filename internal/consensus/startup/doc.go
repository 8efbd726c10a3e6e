// Package startup decides when a node that may have been away can be believed again: rules 12, 13 and 16 of
// docs/consensus.md, "Starting", "Head or syncing" and "Clocks".
//
// A node may come back with an old or empty disk, a wrong clock, or keys that another node is running. The core's rules
// of voting assume that it remembers all that it has signed. A [Gate] holds its signatures back until what it has forgotten
// cannot matter, and a [Lease] holds its answers back until its head is the network's.
//
// Both can only forbid. Too strict an answer costs time. Too lax a one can have this node's keys sign twice, or its clients
// read a stale head, so changes here need the same care as the core's. They see the core only through [Chain] and [Head],
// and like it have no goroutine, clock, socket or disk.
//
//	gate.go     which rounds and slots are safe to sign in
//	clock.go    what a wrong clock may and may not do
//	witness.go  recent word from over a third of the stake
//	twin.go     listening for the node's own keys, and probation
//	record.go   keys that have no signing record
//	waiver.go   how those join a stalled round under version 4
//	lease.go    head or syncing
//
// # The rarer cases of rule 12
//
//   - If the first fresh certificate is not of here votes, the node listens for its own keys for 6 turns, and until it has had a round's late votes.
//     Version 4 doubts the first vote that looks like a twin's: the node starts anew, and listens 8 slots for another.
//   - At the genesis block, and until a block of version 4 is final, a key on probation casts only here votes.
//   - An imported key casts no here vote below the position of the record that came with it.
//   - Under version 4, waivers place a key with no record only from 5 slots past the first fresh one, which gives a twin time to answer. At the
//     genesis block the key need only hear over a third of the stake.
//   - Under version 3 such a key casts no here vote until the node has heard over a third of the stake in a fresh slot, since it may have been far
//     beyond the node's position. That holds at genesis too, where slot 0 is then never fresh, since a slow clock can run through it again.
//   - Version 3 treats an imported key likewise, since its export may have been used before. But no importer finalizes in the export's round, the
//     next, or the first of the next era. So there it may notarize, if the node's keys with no record hold under a third of the stake.
//
// # The rarer cases of rule 16
//
//   - A node that starts before genesis need not wait to vote, but proposes nothing until it has heard over a third of the stake.
//   - A block's certificate may be the last before a stall, which peers repeat. If that is what confirms the clock, the clock stays in doubt until
//     the node hears of a slot that was then over 2 s ahead. Meanwhile it proposes nothing, no earlier anchor is fresh, and each later fresh
//     certificate takes the first one's place in rule 12.
//   - Votes that come over 2 s after their slot's end do not confirm a clock that may be ahead, unless the node has no keys and its time servers
//     do not put it ahead.
//   - A restart is no reboot, since the home keeps the time since boot. Nor is time in suspension a jump ahead.
package startup
