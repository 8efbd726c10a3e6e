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
package startup
