package receipts

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"slices"
	"strings"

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

var stepKinds = []string{"", "pay", "hold", "capture", "release", "return", "refund", "count", "grant", "revoke"}

// absent stands for the signature of a grant's key that has not signed.
var absent = strings.Repeat("00", ed25519.SignatureSize-1) + "ff"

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
			rest = slices.Concat(referenceOf(s.Reference), []byte{s.SaleStep}, unhex(s.Sale))
		case "grant", "revoke":
			rest = grantTerms(s.Grant)
		}
		var flags byte
		if s.Under != nil {
			flags, rest = 1, slices.Concat(le.AppendUint32(nil, s.Period), grantTerms(s.Under), rest)
		}
		terms = slices.Concat(terms, []byte{byte(slices.Index(stepKinds, s.Kind)), flags}, keyOf(s.From), keyOf(s.To),
			numbers(s.Amount), le.AppendUint16(nil, uint16(len(rest))), rest)
	}
	return terms
}

func referenceOf(text string) []byte {
	return append(unhex(text), make([]byte, referenceSize)...)[:referenceSize]
}

func grantTerms(g *record.Grant) []byte {
	if g == nil {
		return nil
	}
	kinds, party := uint16(0), make([]byte, len(address{}))
	for _, kind := range g.Kinds {
		kinds |= 1 << max(slices.Index(stepKinds, kind), 0)
	}
	if g.Party != "" {
		party = keyOf(g.Party)
	}
	terms := slices.Concat([]byte{byte(len(g.Keys)), g.Threshold}, referenceOf(g.Reference), le.AppendUint16(nil, kinds), party,
		numbers(g.Limit, uint64(g.StartMs), uint64(g.PeriodMs)), le.AppendUint32(nil, g.Periods))
	for _, key := range g.Keys {
		terms = append(terms, keyOf(key)...)
	}
	return terms
}

// Founds reports whether an account is the one that a full grant founds.
func Founds(g *record.Grant, account string) bool {
	return len(g.Kinds) == 0 && bytes.Equal(keyOf(account), hash("larchmont/account/v1", grantTerms(g)))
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
	quorums, signatures := []record.Grant{{Keys: []string{t.Payer}, Threshold: 1}}, []string{t.Signature}
	if t.Bundle != nil {
		for _, s := range t.Bundle.Steps {
			if s.Under != nil {
				quorums = append(quorums, *s.Under)
			} else if s.Kind != "return" {
				quorums = append(quorums, record.Grant{Keys: []string{s.Owner()}, Threshold: 1})
			}
		}
		signatures = t.Bundle.Signatures
		if seal := sha512.Sum512(unhex(strings.Join(signatures, ""))); !bytes.Equal(seal[:], unhex(t.Signature)) || t.Amount != 0 || !isZero(keyOf(t.Payee)) {
			return false
		}
	}
	return bytes.Equal(id, IDOf(chainID, t.Terms())) && len(unhex(t.Reference)) == referenceSize && areMet(quorums, signatures, id)
}

// areMet takes the signatures in the order in which the quorums first name their keys. Each is good or absent.
func areMet(quorums []record.Grant, signatures []string, id []byte) bool {
	signed := map[string]bool{}
	for _, quorum := range quorums {
		count := 0
		for _, signer := range quorum.Keys {
			if _, known := signed[signer]; !known {
				var key address
				if len(signatures) == 0 || key.UnmarshalText([]byte(signer)) != nil {
					return false
				} else if signed[signer] = signatures[0] != absent; signed[signer] && !ed25519.Verify(key[:], id, unhex(signatures[0])) {
					return false
				}
				signatures = signatures[1:]
			}
			if signed[signer] {
				count++
			}
		}
		if count < max(int(quorum.Threshold), 1) {
			return false
		}
	}
	return len(signatures) == 0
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
