// Package throttle decides which of its clients' transfers a node takes while the network has more than it can carry.
// It has no lock, clock or I/O.
//
// Every node sees the same blocks, and through the relay the same arrivals and the same backlog. So all come to the same
// figure for what the network should take in a second, with no message between them, and each takes its share of that.
//
//	backlog, in seconds of what blocks carry     what the network takes
//	up to 5, or blocks have room                 everything
//	over 5 for a few blocks, and from then on    what blocks carry, times 3.5 s over the backlog
//
// It promises:
//
//   - A burst is not refused. Only a backlog that block after block leaves behind counts, as in CoDel (Nichols and Jacobson,
//     2012), and only with a sign that the network can do no more: most blocks are full, or this node is slow. Rounds that are
//     slow for another reason, such as lost packets, would be no quicker with fewer transfers. With no such sign, as while
//     blocks are mined, the backlog may be as long as [Config.BacklogMax]. For its first seconds it may be of any length.
//   - An outage's transfers are taken. So are those that come while blocks clear its backlog, if that takes under a minute.
//   - It limits a rate, and not a count. Under a ceiling each block makes room at every node at once, and all of them fill it
//     before they hear of one another's transfers. A lottery fails too, since clients who ask again multiply their chances.
//   - It binds among any number of nodes. Even the least share is a part of the network's figure, which falls as the backlog grows.
//   - A higher [Rank] is refused only once it has used up the node's share by itself.
//
// What peers relay is never refused, because the aim is that all mempools hold the same.
// journal/one-throttle.md has the measurements.
package throttle
