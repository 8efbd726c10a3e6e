// Package catchup gets the blocks that gossip did not bring: one missing parent, the minutes that a
// node was away, or a whole chain for an empty disk. It also runs rule 13's survey of peers.
//
// A gap of a few blocks is fetched by hash. A longer one is fetched as ranges, several at a time
// and from several peers, while earlier ones are verified and executed. Past [checkpointGap] the
// node follows era proofs from the newest set that it trusts, and restarts at a finalized block.
//
// It promises that:
//   - what a peer claims only decides whom to ask. Nothing unsigned reaches the chain;
//   - a peer that stalls costs a slot, after which another is asked too. One that lies is banned if
//     the lie is provable, and otherwise ignored for a time that doubles;
//   - no number of such peers keeps the survey from ending;
//   - memory is bounded by the few answers in flight, however long the gap.
package catchup
