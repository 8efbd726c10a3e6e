// Package signer keeps validator keys in a process of their own, which serves nodes that have none.
//
//	          ┌──▶ node A, served: its votes and blocks are signed
//	signer ───┤
//	          └──▶ node B, standby: it decides on the same votes and blocks, and none is signed
//
// The signer dials its nodes, over TLS 1.3 with a pinned key at each end. It listens to nobody.
//
// Safety has three parts, and none depends on which node is served, or on its being honest.
//
//   - Within a run of the signer, every vote and block is held against one record, which is synced before the answer
//     leaves; see core/guard.go.
//   - The signer follows the validator sets, and votes only at a position that a certificate has shown; see follower.go.
//   - The record may be old or lost, so the signer applies rule 12 ("Starting") to its own start, by its own clock. Each run
//     has a random id, and a node that meets a new id starts its core afresh, so that it asks for nothing that would be refused.
//
// So a standby needs no start when it takes over, and a mistaken move costs only time; see choose.go.
// journal/one-signer-many-nodes.md has the other designs.
package signer
