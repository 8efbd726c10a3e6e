// Package beacon defines what validators sign and send: votes, blocks, evidence, and the proofs by
// which a client that runs no node learns what is final.
//
// Everything here can be checked knowing only the chain id and one era's [Set]. The rules that
// need a chain are the consensus core's; docs/consensus.md numbers them.
//
// The package promises that no decoded value, however hostile, makes a method panic, and that a
// signature made for one chain, kind, position, slot or block verifies for no other.
package beacon
