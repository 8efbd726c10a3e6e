// Package ifma tests a sum of multiples of Ed25519 points, which is nearly all the work of checking a batch of
// signatures. It computes on eight lanes at once with AVX-512 IFMA, the 52-bit multiply-and-add instructions.
// A processor that has only AVX2 gets the same products, exactly, from its floating-point multiply-and-add.
//
// Machines with and without these instructions must agree on every signature, or the chain splits. So:
//
//   - [SumIsSmall] is defined by curve25519-voi: it returns what SetCompressedY, MultiscalarMulVartime and
//     IsSmallOrder would. The tests compare the two, and other processors use the library.
//   - The addition law is complete. No point, of whatever order, is a special case.
//   - The arithmetic has one invariant, that every limb is below 2^52. Tests prove it of the assembly as shipped.
//   - The caller refuses no signature on this package's word. After a false it asks the library about each.
//
// Nothing here takes constant time, so it must never see a secret key.
// The build tag purego leaves the assembly out. journal/vector-signatures.md has the designs that lost.
package ifma

import "github.com/oasisprotocol/curve25519-voi/curve/scalar"

//go:generate go run -C _asm . -out ../kernels_amd64.s -pkg ifma

// A Term is a multiple of an encoded point.
type Term struct {
	Point  [32]byte
	Factor scalar.Scalar
}
