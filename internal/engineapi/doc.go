// Package engineapi is the only thing that the two layers share: the calls that the consensus layer
// makes on its execution engine. This comment and those of [Engine] and its types specify it for
// the writer of another engine.
//
// Every call is idempotent, so a caller that is unsure calls again. Four answers must never be
// confused: [ledger.Valid], [ledger.Invalid], [ledger.Syncing], and an error. An error says nothing about any block.
//
// # Transport
//
// Each call is an HTTP POST to /engine/v1/NAME, on the [Socket] run/engine.sock in the node's home. Blocks and headers travel
// as SSZ (application/octet-stream), and the rest as JSON, written as in the public API. The status 409 is [ErrRefused],
// 410 is [ErrUnknownBlock], and any other but 200 is an error.
//
// The engine makes run/ with mode 700. Both sides refuse it if others may enter it, if its group may write it, or if it belongs
// to anyone but root, their own user or the home's owner. To let in a second user, give it that user's group and mode 2750.
// If the home's file system has no sockets, make it a link to a folder elsewhere.
//
//	NAME                    request                        answer
//	new-payloads            SSZ container of a block list  a list of PayloadStatus
//	final-payloads          the same                       the same; 409 if they are not a chain
//	seal-payload            {hash}                         {}
//	fork-choice-updated     ForkChoice                     ForkChoiceStatus
//	get-payload             PayloadRequest                 SSZ block
//	fill-payload            SSZ Fill                       SSZ Filled
//	repair-payload          SSZ container of Fill, Parity  SSZ Filled; after an error, fill-payload is called
//	read-payload            SSZ Excerpt                    SSZ ledger.CompactBlock
//	handoff-settings        {hash}                         Settings
//	exchange-configuration  {configuration, report}        Configuration
//	work-block              {hash}                         SSZ header
//	terminal-blocks         {}                             SSZ container of a header list
//	stake-requests          {hash}                         [{payer, amount, memo}], the genesis's first
//	pending-stake-requests  {}                             the same
//	add-era                 {era, proof}                   {}
//
// # What an engine must do
//
//   - Check a body against its header before remembering anything under the header's hash. Otherwise whoever relays a block
//     can spoil its body, and have the real one refused.
//   - Join a repeated call to the one that is still running. It should not undo its chain for a get-payload whose caller has left.
//   - Sync a block to disk before any answer calls it final. [ForkChoice.Finality] is the hex of an SSZ container of the header
//     and its proof, which the engine puts in receipts unread.
//   - Keep what final-payloads has applied, though fork choice may still name an older head. It may treat that call as new-payloads.
//   - Time a lease on its monotonic clock, so that setting the clock back cannot prolong it. A jump of over 2 s ends the lease, and
//     voids any that comes within 2 s of the next call. A lease governs answers to clients, and never mining or building.
//   - Draw a new [ForkChoiceStatus.Run] at each start, and after a pause of over 5 s.
//   - Serve no head if [ForkChoice.EmptySlot] begins over 8 slots after its terminal block, since validators have another plan.
//   - Name no head under a lease that is Stalled, from an hour before the threshold on. Name neither a head nor a newest finalized
//     block until a lease is neither Returning nor Restarted.
//   - Count a [Report] for only 3 s from when it was made, and while its connection stays open.
//
// An engine need never blind a payload ([Bodies]). One that does must sync the body before it calls the payload valid, since the node's
// votes rest on that copy. It must give the body to read-payload, and say [PayloadStatus.LacksBody] if it has lost it. Ours blinds
// payloads of over 128 transfers that are within six blocks of its tip.
//
// # Who checks what in a payload
//
//	                                    engine                 consensus layer
//	transfers, outcomes, roots, replay  checks them
//	stake requests                      are the next in line   reads them
//	withdrawals                         applies them           dictates them
//	version                             known, never falling   that of the block's era
//	time                                after the parent's     the start of the block's turn
//	a first payload's parent            is terminal            is terminal, by work-block
package engineapi
