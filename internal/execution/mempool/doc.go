// Package mempool holds the transfers that wait for a block.
//
// It promises:
//
//   - Checked once. Whatever it holds is well formed and rightly signed, and [Pool.Verified] lets a
//     block import skip those signatures. A copy from a second peer costs one hash.
//   - Judged in batches, side by side. The ledger is read and signatures are verified outside the lock (admit.go, relayed.go).
//   - A bundle counts as its weight in transfers, and ranks by its fee for each unit of that.
//   - A higher fee goes first, if the payer's balance backs it (fees.go). Among equal fees blocks are
//     filled a transfer from each payer in turn, so a backlog mostly delays the payers who caused it.
//     A share goes by age, so that none of theirs waits for ever (order.go). For its first second here most come after the older ones, which other nodes have too (list.go).
//   - Bounded, and fair only when it must be. One payer may fill the whole pool while nobody else
//     wants the room. When it is full, room is taken from the lowest fee, and there from the payer
//     who holds most: for twice that fee, or for a payer who holds less.
//   - Bids that blocks pass over set no price, and keep nobody out: they may be in no proposer's pool (price.go).
//     Nor does any transfer that has waited through several blocks with room for it, nor a crowd that is renewed meanwhile.
//   - In an overload clients' transfers are taken only at the pace of blocks (package throttle, and backlog.go).
//   - A client's transfer is kept until it is final, or finalized time has passed its expiry. Before the handoff the head's
//     time and the clock must both have, and for an hour of uptime unless a block has it.
//     It is in a log on disk (log.go), and if it needs nothing for now, only there (shelf.go).
//     So it outlives a power cut, an undone block and the loss of its place, and it is offered to peers
//     meanwhile (offer.go). If no more can be kept a client is refused, and none that was taken is let go (kept.go).
//   - It knows which of those a peer holds too, so that none is called pending on the strength of one disk (holders.go).
//   - What peers relay is only in memory, since their own nodes keep it, until a client asks for its status here.
//     It leaves when the head chain includes it.
//   - Every transfer of an undone block stays on disk until it is mined again or has expired, and returns when there is room (shelf.go).
//   - An expiry is remembered, so that a client can be told so once that time is final.
//   - Transfers whose payers may have no money on this chain wait behind everything else, and count as no backlog.
//     They are the first to give way, but stay until their places are wanted.
//   - A transfer that is about to expire is kept by the node that a client gave it to, and travels no further.
//     So its fee puts it ahead of nobody.
//
// The pool never gives a verdict. Each of its refusals, except [ErrInvalid], holds only here and now.
package mempool
