// Package bls signs and checks validators' messages with BLS12-381, in the
// proof-of-possession suite with keys in G1 (the suite that Ethereum uses).
//
// Keys and signatures each have two forms. [PublicKey] and [Signature] are
// plain bytes, to be compared, stored and sent; they may hold anything.
// [ParsedKey] and [ParsedSignature] are curve points, which cost some 50 µs to
// obtain and are then cheap to add.
//
// With cgo it is built on blst, which a node needs for its speed. Without, it is built on
// gnark-crypto, and can check signatures but not make them, which is all that a client needs.
//
// The package promises that:
//   - no input, however malformed, makes it panic;
//   - a key outside the prime-order group, or the identity, never parses;
//   - a signature outside the group never verifies, alone or inside a sum
//     that it spoils.
//
// Adding keys is sound only if each has proved possession of its secret. The
// only way into a validator set is a deposit, and [ParseDepositMemo] checks that
// proof.
package bls
