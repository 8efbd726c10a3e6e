// Package catchup gets the blocks that gossip did not bring: one missing parent, the minutes that a
// node was away, or a whole chain for an empty disk. It also runs the survey of peers that rule 13,
// "Head or syncing", waits for.
//
// A gap of a few blocks is fetched by hash. A longer one is fetched as ranges, several at a time
// and from several peers, while earlier ones are verified and executed. Those that have arrived meanwhile are imported as one.
// Newer blocks, whole or compact, get only the room on the line that those leave. Past about a thousand blocks the
// node follows era proofs from the newest set that it trusts, and restarts at a finalized block.
//
// Its package planner makes the decisions, and is pure. This package asks, checks and imports.
//
// It promises that:
//   - what a peer claims only decides whom to ask. The types of package peers are unchecked, and
//     progress is measured by what has reached the store, never by what was sent;
//   - the survey hears only the peers that this node chose. It stays open only while the verified
//     chain grows faster than any chain can be made, so no number of peers can keep it from ending;
//   - finalized blocks are fetched from whoever has them, and wait for no liar's turn;
//   - a peer that stalls costs a slot of an idle line, after which another is asked too. One that lies is banned if
//     the lie is provable. Otherwise its subnet is ignored for a time that doubles, up to 8 slots;
//   - what has run out of time is next asked for alone, and in the least amount, so a narrow line is enough;
//   - a checkpoint is taken only when blocks cannot close the gap, and not if a chosen peer proves
//     that its era ended otherwise;
//   - memory is bounded by the few answers in flight, however long the gap.
//
// # The survey
//
// It begins at a start, and whenever the node gains its first chosen peer or loses its last. It is done when no more of them are ahead
// than level, and either three are level, or one is that vouches for its head. Otherwise it waits 8 slots, by when nothing on the node's
// own disk can earn it a lease.
//
// # Checkpoints
//
// A checkpoint leaves the engine without the payloads before it. So for a gap of under 1,024 blocks one is taken only if the peers have
// pruned the gap, and nothing has become final here for 8 slots. A node under retired rules takes any under later ones at once.
//
// Validators who have been paid out could sign a false history. So a node needs its operator's checkpoint once the withdrawal delay has
// passed since the latest of these: its finalized block, the start of its checkpoint's era, its last hearing over a third of the stake, and
// `node trust`. On test networks the span is an hour at least, or checkpoint_lifetime_ms.
//
// After that it fetches the earlier eras' proofs, for merchants whose checkpoints are older. Old keys could forge those too, so they are kept
// only if they lead from the genesis set to the running hash of boundaries that the registry holds.
//
// If the log says that peers have shown two histories, give the node a checkpoint from a later era than the one named. Given another chain's
// checkpoint, a node bans its peers and never serves the head. Replace the file and restart it; nothing needs to be wiped.
package catchup
