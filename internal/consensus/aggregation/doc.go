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
//
// That file is consensus/host-records. A new record is pushed to neighbours, and every few slots a node compares a summary with one
// of them and fetches what differs, which is how a late joiner learns them all.
//
// A twin is proved by a record that our key has signed, which names the random id of this run, and comes from a run that began to vote
// earlier. No earlier run knew that id, so the proof cannot be replayed, and it needs no disk. Records take seconds to spread, so under
// version 3 a key that was imported, copied in, restored or left to a twin begins on probation (probation.go). A file in signing/ keeps
// a restart from ending that early. keys/seen lists the last run's key files, so that a home which has only lost its record need not wait.
package aggregation
