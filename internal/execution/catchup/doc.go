// Package catchup fetches what an engine lacks, and serves the same to its peers.
//
// Everything is asked for backwards from a hash, so every answer proves itself
// and any peer may give it. The hash comes from one of three places: a peer that
// claims more work, the consensus layer (a terminal block, or a finalized
// payload), or the operator (a trusted block).
//
// Headers come first, as in Bitcoin Core: they are walked back to a known block and checked by
// package headers. Then ranges of blocks are fetched from several peers and checked side by side
// while earlier ones are executed; that runs through the terminal block like any other. Blocks
// under a finalized one are applied many at a time: see [chain.Chain.ImportFinal].
//
// The decisions are pure. Package planner says which headers and blocks to ask for, and the type pursuer
// does as it says. The type standing says whether a mined block may be called the head, and the type
// syncMode when to take a snapshot.
//
// An engine whose store has been put back asks its own spare copies first, and serves those too: see spare.go.
//
// Further behind than that, the engine takes a snapshot of the accounts, and the
// hour of blocks before it. One that may not, as an archive, also asks hosts that are not its peers once those fail it.
//
// It promises that:
//   - A caller's claim of more work makes the node say syncing only once its headers have been
//     proved. It counts only up to the threshold, and not at all where it is dated ahead.
//   - Nothing is stored for the sake of a block that is far behind the head in work, and no
//     payload is fetched unless a finalized one descends from it, or the consensus layer has it blinded and its body is lost.
//   - A node that has just started, or lost all its peers, says syncing until it has evidence
//     that it is up to date.
//   - No chain that is withheld or dripped stops the fetch of another, and no miner waits for any.
//   - A peer that lies is banned, and one that stalls or leaves is worked around.
//   - Blocks and chunks in memory are bounded however far behind the node is, and
//     what has been stored is not fetched again after a crash.
//   - A snapshot is never taken on a peer's word alone, and one that is begun is kept
//     for as long as any peer serves it at a fair speed, or no other is on offer.
//   - No answer of blocks or accounts is cut off while it comes at 32 KB a second, unless it only probes whether
//     another peer is quicker. One that is slower is asked for again with fewer others beside it.
//   - Serving snapshots takes half of one core at most, and the host paces what is sent by what its uplink has to spare.
//
// # Requests
//
//	headers/1  up to 1,024 headers, backwards from a hash
//	blocks/1   up to 64 blocks or about 8,192 transfers, likewise
//	pivot/1    a snapshot's block, the deposits that wait, and the hashes of the hour before it
//	chunk/1    up to 32,768 accounts, with their proof
//
// # Snapshots
//
// Every node keeps one at each 320th block, and heeds offers of no other. A node that needs one picks one that many subnets offer, and proves by
// headers that it is an ancestor of the block that it trusts. mode.go says when it gives up a replay for a snapshot, or one snapshot for another.
//
// A server keeps a snapshot, and the hour before it, until nobody has read it for ten minutes, and for a day at most. It gives up all but the
// newest when its disk is nearly full. None survives a restart, and in a stall no new one would come, though the validator that would end the
// stall may need it. So an engine then rebuilds the newest, by undoing later blocks in a clone of its store.
//
// # Limits
//
//   - After a cut across the threshold in which neither side had a quorum, one side must fetch and execute the other's whole fork before it
//     votes. That is 66 MB for each hour of ordinary load. So after three hours of that, or twenty minutes of the peak, finality can take over 96 s.
//   - Readers can hold four older snapshots at a server, one for each subnet. So peers in four subnets can make a long fetch start again at one of
//     theirs, and then need up to a day of blocks.
//   - A fetch of 60 GB needs two of its first peers throughout, to end within the day.
//   - A peer that alone serves a snapshot which a node has begun can slow it to half of what the node's other peers can send, or to 4 Mbit/s if
//     that is less.
//   - A peer that sends junk holds a fetch for as long as it looks quicker than an honest one. That ends with its ban, after 12 MB at most.
//   - Peers in eight subnets can make a newcomer wait 30 s for a place at a server, and slow it to their share of the uplink, but not shut it out.
package catchup
