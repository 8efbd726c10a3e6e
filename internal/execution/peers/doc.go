// Package peers keeps an engine in touch with its neighbours: each tells the
// others where it stands, and work blocks spread by gossip.
//
// Gossip is the fast way and may miss. A status is the sure way: it is sent on
// joining and on every change, and package catchup fetches what it names.
//
// It promises that:
//   - A work block is passed on once its work is proved, its time has come, and its body and its parent's
//     are whole. It is executed afterwards. So every terminal block is relayed, short of a flood, and nothing
//     mined past one is. A large one travels as package compactblock describes, and only with its true short ids.
//   - A peer is banned only for what it must have checked before relaying. One that mines on past the
//     threshold is out of date, not dishonest.
//   - Of siblings that wait together the best is executed first, so that the others are only stored.
//   - No miner is shown a block that still needs anything from a peer.
//   - A peer whose handoff settings differ is logged and counted, and kept.
//   - Engines that have only each other find that out ([Route]).
//   - Work-block gossip ends when the handoff is settled.
//   - Legacy and upgraded nodes have different fork ids, so that neither crowds out
//     the other and each stays connected.
//
// Its protocols are status/1, the gossip topic work-blocks/3, and hops/1, which says how many peers away the nearest engine is that has lately
// built a block. Their messages are SSZ.
package peers
