// Package mempool holds the transfers that wait for a block.
//
// It promises:
//
//   - Checked once. Whatever it holds is well formed and rightly signed, and [Pool.Verified] lets a
//     block import skip those signatures. A copy from a second peer costs one hash.
//   - A higher fee goes first, if the payer's balance backs it (fees.go). Among equal fees blocks are
//     filled a transfer from each payer in turn, so a backlog delays only the payers who caused it.
//     But for its first second here most come after the older ones, which other nodes have too (list.go).
//   - Bounded, and fair only when it must be. One payer may fill the whole pool while nobody else
//     wants the room. When it is full, room is taken from the lowest fee, and there from the payer
//     who holds most: for twice that fee, or for a payer who holds less.
//   - Bids that blocks pass over set no price, and keep nobody out: they may be in no proposer's pool (price.go).
//     Nor does any transfer that has waited through several blocks with room for it, nor a crowd that is renewed meanwhile.
//   - While blocks are being made, clients may lengthen a long backlog only slowly (pace.go).
//   - Nothing is dropped silently while there is room. A transfer leaves when the head chain
//     includes it, and returns if that block is orphaned; or when both chain time and the clock pass its
//     expiry, and then the expiry is remembered, so that a client can be told so once that time
//     is final.
//   - An orphan is kept on disk until it is included again or expires, and enters whenever there is room (orphans.go).
//   - Transfers whose payers may have no money on this chain wait behind everything else, and count as no backlog.
//     They are the first to give way, but stay until their places are wanted.
//   - A transfer that is about to expire is kept by the node that a client gave it to, and travels no further.
//     So its fee puts it ahead of nobody.
//   - What it takes is written to a journal before the caller hears so, and so outlives the
//     process. The journal is synced every second: only a finalized block saves a transfer for good.
//     Between the journal and a block, either way, a transfer is on disk in the one before it leaves the other.
//   - A transfer that stays out of blocks is offered to peers again, ever less often. In a backlog only a few
//     are at a time, unless blocks have room for them, and take those that were offered (overdue.go).
//
// The pool never gives a verdict. Each of its refusals, except [ErrInvalid], holds only here and now.
package mempool
