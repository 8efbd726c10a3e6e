// Package pacemaker decides how long a node waits, and how large its blocks are (rule 5, "Proposing", in docs/consensus.md).
// The name and the idea are HotStuff's.
//
// Nothing here is a rule of validity, and nodes need not agree on any of it. The core asks when to propose or to vote, and
// then applies its own rules of safety to the answer. A wrong answer costs a rival block or a late one, and never a fork or
// a slashable signature. The pacemaker sees the core only through [Chain], which changes nothing.
//
// Like the core, it has no goroutine, clock, socket or disk.
//
//	turns.go       each rank's window, and when a block is due
//	attendance.go  who looks online, and so gets a window
//	pace.go        how soon after its parent a block is made
//	slack.go       longer waits on a node that is busy
//	propose.go     when one of the node's own blocks is made, kept waiting or dropped
//	deadline.go    when it is too late for one, by the quorum's time
//	sizelimit.go   how many transfers it takes
//	patience.go    how long a vote waits for a better block
package pacemaker
