// Package core decides everything that the consensus layer does: rules 1 to 18 of docs/consensus.md.
// It has no goroutine, clock, socket, disk or secret key. A driver feeds it events through
// [Core.Step] and carries out the [Output]; the node and the simulator drive the same code.
//
// The two votes on each block, notarize and finalize, are those of Simplex (Chan and Pass, 2023) and of
// the Internet Computer's consensus, from which the ranked proposers also come. It departs from Simplex
// in having no skip votes: validators notarize the best rank's block until a quorum has done so for one.
// Changes of the validator set follow GRANDPA. The shape of Step follows etcd's raft library.
// docs/glossary.md defines the words.
//
// Two packages advise it. Package pacemaker says when to propose and to vote, and how large a block to make; it may be wrong
// without harm. Package startup says when a node that may have been away can sign and serve again; it can only forbid.
// Neither can change the core's state or ask for a signature.
//
// Provided that the driver finishes each [Save] before its actions, the core promises that:
//   - it never asks for two blocks in a turn or for conflicting votes, and after a start on an old
//     or empty disk only in the one case that rule 12 ("Starting") admits;
//   - it notarizes and builds on only blocks whose payloads its own engine has found valid;
//   - its finalized block only ever moves to a descendant, with a proof that a client can check;
//   - the same events at the same times give the same outputs;
//   - it keeps about two kilobytes for each unfinalized block, and no transfers but those of the few
//     blocks that wait for a parent; a step's work grows only with the logarithm of that chain,
//     except for the step that finalizes or rejects it.
//
// Where the rules live:
//
//	verify.go        1 Votes, 10 Proposers: signatures and proposers, checked before the core
//	blocks.go        2 Blocks, 9 Eras, 14 Handoff: what makes a block valid
//	inbox.go         2 Blocks, 15 Limits: blocks that wait, fetching, limits on relaying
//	behind.go        15 Limits: when a node is far behind, and fetches nothing by hash
//	certificates.go  3 Position, 9 Eras: position and finality
//	head.go          4 Head, 14 Handoff: fork choice, and what the engine is asked
//	seats.go         4 Head, 11 Here: ranks that make two blocks, and offers of the block that a node favours
//	standing.go      14 Handoff: a certified transition block that the installed network file forbids
//	propose.go       5 Proposing: making a block, and never two in a turn
//	turns.go         5 Proposing: what the pacemaker is told and asked
//	vote.go          6 Notarizing, 7 Finalizing, 8 The disk comes first, 11 Here
//	waiver.go        11 Here: giving up a stalled round, so that keys with no record can join it
//	record.go        12 Starting: records that outlived the chain data, or came with imported keys
//	start.go         12 Starting, 13 Head or syncing, 16 Clocks: what package startup is told and asked
//	life.go          17 Signs of life: sending them, and keeping others' for our blocks
//	version.go       18 Versions: stopping at rules that the program does not know
//	slasher.go       evidence of conflicting signatures (rule 8)
//	assert.go        what must hold after every step
//
// # Doubled ranks (rule 4)
//
// A rank is doubled once the node has two of its outlines for one round. An outline is a block's signed header, with the certificate by which it
// opens its round. While that round lasts, the rank's blocks count only after a lap of 256 turns, in every other span of 8 slots, and behind all
// others. The latest turn then wins, and next the lowest hash.
//
// # Limits (rule 15)
//
//   - Two blocks are relayed for a turn and proposer, and two for a position, rank and proposer. A first rank's first block on our own head
//     is relayed besides. None is relayed whose round is over or more than two ahead, or that a validated sibling beats.
//   - Only the chain that would win is executed, and the best block that waits for its notarization.
//   - 24 blocks may wait for a parent, a turn or a notarization. Those that would follow the head are not pushed out (inbox.go).
//   - 64 forks are kept, beside those that are needed: a block that the node has voted for or had on its disk at the start, until its head is at
//     a later position; one whose notarization it holds; one that has awaited its verdict for under 3 slots; and the last that each peer has
//     sent of the chain that it claims.
//   - The last 64 notarizations are kept, and always the one that gave the node its position. Votes are kept for two rounds either side of that.
package core
