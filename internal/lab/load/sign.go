package load

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Nine tenths of an Ed25519 signature's cost is the point R = r·B, which depends on neither the key nor the message. So the
// merchants draw it from a table. A node does exactly the same work to check such a signature. Two of them can give a key
// away, which is why this is not in package ledger: a rehearsal's keys follow from its seed, and guard nothing.

const noncesCount = 4096

type nonce struct {
	r     scalar.Scalar
	point curve.CompressedEdwardsY
}

var nonces = sync.OnceValue(func() *[noncesCount]nonce {
	var table [noncesCount]nonce
	for i := range table {
		n, drawn := &table[i], sha512.Sum512(binary.BigEndian.AppendUint16(nil, uint16(i)))
		_, _ = n.r.SetBytesModOrderWide(drawn[:]) // It refuses only another length.
		n.point.SetEdwardsPoint(new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &n.r))
	}
	return &table
})

// signCheaply is RFC 8032's signing, with a nonce from the table.
func signCheaply(key ed25519.PrivateKey, id wire.Hash) (signature ledger.Signature) {
	n := &nonces()[binary.BigEndian.Uint16(id[:])%noncesCount]
	secret := sha512.Sum512(key[:ed25519.SeedSize])
	secret[0], secret[31] = secret[0]&248, secret[31]&127|64

	var signed [96]byte
	copy(signed[:], n.point[:])
	copy(signed[32:], key[ed25519.SeedSize:])
	copy(signed[64:], id[:])
	challenge := sha512.Sum512(signed[:])

	var a, s scalar.Scalar
	_, _ = a.SetBytesModOrder(secret[:32]) // These three refuse only other lengths.
	_, _ = s.SetBytesModOrderWide(challenge[:])
	_ = s.Add(s.Mul(&s, &a), &n.r).ToBytes(signature[32:])
	copy(signature[:32], n.point[:])
	return signature
}
