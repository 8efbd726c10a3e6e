package receipts

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// This file follows docs/bundles.md. Text that cannot be read becomes bytes that verify nothing.

// Signed is a transfer of either kind.
type Signed struct {
	Payer       string         `json:"payer"`
	Payee       string         `json:"payee"`
	Amount      uint64         `json:"amount,string"`
	Fee         uint64         `json:"fee,string"`
	ExpiresAtMs uint64         `json:"expires_at_ms"`
	Reference   string         `json:"reference"`
	Memo        string         `json:"memo,omitempty"`
	Signature   string         `json:"signature"`
	Bundle      *record.Bundle `json:"bundle,omitempty"`
}

// SignedOf returns what a client signed.
func SignedOf(t *record.Transfer) *Signed {
	return &Signed{t.Payer, t.Payee, t.Amount, t.Fee, uint64(t.ExpiresAtMs), t.Reference, t.Memo, t.Signature, t.Bundle}
}

const referenceSize = 16

var stepKinds = []string{"", "pay", "hold", "capture", "release", "return", "refund", "count"}

// Terms are a byte for the kind of transfer, and then all that its id covers but the chain.
func (t *Signed) Terms() []byte {
	common, memo := slices.Concat(numbers(t.Fee, t.ExpiresAtMs), unhex(t.Reference)), unhex(t.Memo)
	if t.Bundle == nil {
		return slices.Concat([]byte{0}, keyOf(t.Payer), keyOf(t.Payee), numbers(t.Amount), common, memo)
	}
	terms := slices.Concat([]byte{1}, keyOf(t.Payer), common, []byte{byte(len(memo))}, memo)
	for _, s := range t.Bundle.Steps {
		var rest []byte
		switch s.Kind {
		case "hold":
			rest = numbers(uint64(s.DeadlineMs))
		case "capture", "release", "return":
			rest = slices.Concat(numbers(uint64(s.DeadlineMs)), unhex(s.Hold), numbers(s.Held))
		case "refund":
			rest = slices.Concat(append(unhex(s.Reference), make([]byte, referenceSize)...)[:referenceSize], []byte{s.SaleStep}, unhex(s.Sale))
		}
		terms = slices.Concat(terms, []byte{byte(slices.Index(stepKinds, s.Kind)), 0}, keyOf(s.From), keyOf(s.To),
			numbers(s.Amount), le.AppendUint16(nil, uint16(len(rest))), rest)
	}
	return terms
}

// IDOf returns the id of the transfer that has those terms.
func IDOf(chainID, terms []byte) []byte {
	if len(terms) == 0 {
		return nil
	} else if terms[0] == 0 {
		return hash("larchmont/transfer/v1", chainID, terms[1:])
	}
	return hash("larchmont/bundle/v1", chainID, terms[1:])
}

// HoldID names the hold that a step of the bundle with those terms opens.
func HoldID(terms []byte, step int) string {
	return hex.EncodeToString(hash("larchmont/hold/v1", []byte{byte(step)}, terms))
}

// Has reports whether the transfer has that id on the chain, and every signature that it needs.
func (t *Signed) Has(chainID, id []byte) bool {
	signers, signatures := []string{t.Payer}, unhex(t.Signature)
	if t.Bundle != nil {
		for _, s := range t.Bundle.Steps {
			signer := s.From
			if s.Kind == "capture" || s.Kind == "release" {
				signer = s.To
			}
			if s.Kind != "return" && !slices.Contains(signers, signer) {
				signers = append(signers, signer)
			}
		}
		signatures = nil
		for _, signature := range t.Bundle.Signatures {
			signatures = append(signatures, unhex(signature)...)
		}
		if seal := sha512.Sum512(signatures); !bytes.Equal(seal[:], unhex(t.Signature)) || t.Amount != 0 || !isZero(keyOf(t.Payee)) {
			return false
		}
	}
	good := bytes.Equal(id, IDOf(chainID, t.Terms())) && len(unhex(t.Reference)) == referenceSize &&
		len(signatures) == len(signers)*ed25519.SignatureSize
	for i := 0; i < len(signers) && good; i++ {
		var key address
		good = key.UnmarshalText([]byte(signers[i])) == nil && ed25519.Verify(key[:], id, signatures[i*ed25519.SignatureSize:][:ed25519.SignatureSize])
	}
	return good
}

func keyOf(text string) []byte {
	var key address
	if key.UnmarshalText([]byte(text)) != nil {
		return []byte("no address")
	}
	return key[:]
}

func unhex(text string) []byte {
	data, _ := hex.DecodeString(text)
	return data
}
