package ledger

import (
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

func verify(key, message, signature []byte) bool {
	return ed25519.VerifyWithOptions(key, message, signature, zip215)
}

// SignatureBatch checks many transfers for under half the cost of checking each. The zero value is
// empty. It is not safe for concurrent use.
type SignatureBatch struct {
	verifier *ed25519.BatchVerifier
}

// Add queues a transfer and its id.
func (b *SignatureBatch) Add(t *Transfer, id wire.Hash) { b.add(t.Payer[:], id[:], t.Signature[:]) }

func (b *SignatureBatch) add(key, message, signature []byte) {
	if b.verifier == nil {
		// Expanding a key pays only when it signs again, and most payers in a batch do not.
		b.verifier = ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion()
	}
	b.verifier.AddWithOptions(key, message, signature, zip215)
}

// Verify empties the batch, and reports whether all and each of its signatures were good.
func (b *SignatureBatch) Verify() (all bool, each []bool) {
	if b.verifier == nil {
		return true, nil
	}
	all, each = b.verifier.Verify(nil)
	b.verifier = nil
	return all, each
}
