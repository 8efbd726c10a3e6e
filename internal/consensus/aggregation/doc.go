// Package aggregation takes a node's votes to the network and brings back
// certificates. The decisions are made in two pure packages, route and
// directory; this one gives them sockets, a clock, keys and a file.
//
// The package promises that:
//   - whatever it hands to the node has been verified against the era's set;
//   - no method blocks, so the node may call them from its own event loop;
//   - it signs a vote only when told to, and never decides what to vote for;
//   - of two connected nodes that vote with one key, the newer is told to stop (claim.go);
//   - losing its file costs a few seconds, and nothing else.
package aggregation
