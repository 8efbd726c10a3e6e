package ledger

import (
	"crypto/rand"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Signature is Ed25519 over a transfer's id.
type Signature [ed25519.SignatureSize]byte

// MarshalText writes hex.
func (s Signature) MarshalText() ([]byte, error) { return wire.EncodeHex(s[:]) }

// UnmarshalText reads hex.
func (s *Signature) UnmarshalText(text []byte) error { return wire.DecodeHex(s[:], text) }

// zip215 makes single and batch checks agree on every input. If they did not, one crafted
// signature could split the nodes that met it alone from those that met it in a block.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify reports whether the payer signed id, which must be the transfer's own.
func (t *Transfer) Verify(id wire.Hash) bool { return verify(t.Payer[:], id[:], t.Signature[:]) }

// sign does not use the standard library, whose cache of keys costs as much as signing once there are thousands.
func sign(key, message []byte) Signature { return Signature(ed25519.Sign(key, message)) }

func verify(key, message, signature []byte) bool {
	return ed25519.VerifyWithOptions(key, message, signature, zip215)
}

// SignatureBatch checks many transfers for under half the cost of checking each, and for about a quarter if
// they have few payers, as a flood or a processor's batch does. The zero value is empty. It is not safe for
// concurrent use.
type SignatureBatch struct {
	claims []claim
}

// A claim is that a key signed a message.
type claim struct {
	key       Address
	message   []byte
	signature Signature
}

// Add queues a transfer and its id.
func (b *SignatureBatch) Add(t *Transfer, id wire.Hash) {
	b.claims = append(b.claims, claim{key: t.Payer, message: id[:], signature: t.Signature})
}

// Verify empties the batch, and reports whether all of its signatures were good. If not, each says which were.
func (b *SignatureBatch) Verify() (all bool, each []bool) {
	claims := b.claims
	if b.claims = nil; len(claims) == 0 || len(claims) > 1 && allHold(claims) {
		return true, nil
	}
	all, each = true, make([]bool, len(claims))
	for i := range claims {
		each[i] = verify(claims[i].key[:], claims[i].message, claims[i].signature[:])
		all = all && each[i]
	}
	return all, each
}

// weightBytes makes the chance that a bad signature passes in a batch one in 2^128.
const weightBytes = 16

// allHold is the batch equation of ZIP-215. A signature (R, s) by the key A is good if R + kA - sB is a point of
// small order, where B is the base point and k is the hash of R, A and the message. We give each signature a
// random weight z, and test the sum of all z(R + kA - sB) in the same way.
//
// The library has this too, but gives each signature its own term for A. Here, as in ed25519-zebra, those of one
// key share a term. That spares decoding the key again, and the longer of a signature's two multiplications.
func allHold(claims []claim) bool {
	weights := make([]byte, weightBytes*len(claims))
	_, _ = rand.Read(weights) // It never fails.
	sum, keys := make([]term, 1, 1+2*len(claims)), make(map[Address]int, len(claims))
	base := &sum[0]
	for i := range claims {
		c := &claims[i]
		var z, s, k scalar.Scalar
		var weight [scalar.ScalarSize]byte
		copy(weight[:weightBytes], weights[i*weightBytes:])
		_, _ = z.SetBits(weight[:]) // This and the hash below fail only on a wrong length.
		hash := c.hash()
		_, _ = k.SetBytesModOrderWide(hash[:])
		if _, err := s.SetCanonicalBytes(c.signature[scalar.ScalarSize:]); err != nil {
			return false
		}
		if sum = append(sum, term{factor: z}); !sum[len(sum)-1].setPoint(c.signature[:]) {
			return false
		}
		if keys[c.key] == 0 {
			keys[c.key] = len(sum)
			if sum = append(sum, term{}); !sum[len(sum)-1].setPoint(c.key[:]) {
				return false
			}
		}
		key := &sum[keys[c.key]]
		key.factor.Add(&key.factor, k.Mul(&k, &z))
		base.factor.Sub(&base.factor, s.Mul(&s, &z))
	}
	base.point.Set(curve.ED25519_BASEPOINT_POINT)
	factors, points := make([]*scalar.Scalar, len(sum)), make([]*curve.EdwardsPoint, len(sum))
	for i := range sum {
		factors[i], points[i] = &sum[i].factor, &sum[i].point
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(factors, points).IsSmallOrder()
}

// hash is over the bytes as they were sent, whether or not they are the points' usual encodings.
func (c *claim) hash() [sha512.Size]byte {
	input := make([]byte, 0, 2*curve.CompressedPointSize+len(wire.Hash{}))
	input = append(append(input, c.signature[:curve.CompressedPointSize]...), c.key[:]...)
	return sha512.Sum512(append(input, c.message...))
}

// A term is a multiple of a point.
type term struct {
	factor scalar.Scalar
	point  curve.EdwardsPoint
}

// setPoint reports whether encoded begins with a point.
func (t *term) setPoint(encoded []byte) bool {
	_, err := t.point.SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	return err == nil
}
