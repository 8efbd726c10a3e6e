// Package catchup fetches what an engine lacks, and serves the same to its peers.
//
// Everything is asked for backwards from a hash, so every answer proves itself
// and any peer may give it. The hash comes from one of three places: a peer that
// claims more work, the consensus layer (a terminal block, or a finalized
// payload), or the operator (a trusted block).
//
// Headers come first, as in Bitcoin Core: they are walked back to a known block and checked by
// package headers. Then ranges of blocks are fetched from several peers and checked side by side
// while earlier ones are executed; that runs through the terminal block like any other. Payloads
// under a finalized one are applied many at a time: see [chain.Chain.ImportFinal].
//
// The decisions are pure. Package planner says which headers and blocks to ask for, and the type pursuer
// does as it says. The type standing says whether a mined block may be called the head, and the type
// syncMode when to take a snapshot.
//
// Further behind than that, the engine takes a snapshot of the accounts, and the
// hour of blocks before it. One that may not, as an archive, also asks hosts that are not its peers once those fail it.
//
// It promises that:
//   - A caller's claim of more work makes the node say syncing only once its headers have been
//     proved. It counts only up to the threshold, and not at all where it is dated ahead.
//   - Nothing is stored for the sake of a block that is far behind the head in work, and no
//     payload is fetched unless a finalized one descends from it.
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
package catchup
