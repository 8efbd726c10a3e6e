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
//
// The aim is one block in each round, since a rival can keep the round from being finalized. The first rank leaves 1 to 3 turns after the parent,
// so that blocks come no faster than rounds end. Each later rank waits out the windows of those before it: usually 4 turns for a rank that has
// notarized lately, 1 for one that has only finalized, and none for one that is silent or slashed. So a validator that is slower than the quorum
// has one turn to propose in, and loses that if no finalization of the last 3 slots holds its vote. Once a whole window has passed with no
// block, a rank that did not sign the parent's notarization has one turn too, since it may have died with the first.
//
// A block has room for 4,096 transfers until a round has been timed. While rounds are quick it has room for 16,384 or more, and when they are
// slow for what fits in 2 s, and 512 at least. After a stall it begins again at 4,096. It has less
// only after blocks of its own round have gone missing, or after a cut.
package pacemaker
