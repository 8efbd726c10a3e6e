package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	keyBytes = sha256.Size
	keyBits  = 8 * keyBytes

	// These are rules of the chain, like those of a [Summary]. The domain and an address fit one block of SHA-256.
	keyDomain = "larchmont/state/key/v1"
	// keptBytes of an address begin its key. That lets a genesis be sorted a 256th at a time.
	keptBytes = 1
)

// Key is an account's place in the tree: a hash of its address, but for the first byte.
//
// A payee needs no private key, so a payer can name any addresses that it likes. Were they their own
// places, 65 neighbours would hang from a path of 250 branches, at no cost but the fees. With a hash,
// each further level of such a path doubles the work of finding the addresses.
type Key [keyBytes]byte

// KeyOf returns an address's key. It is the same on every chain.
func KeyOf(address ledger.Address) Key { return keyOf(address) }

func keyOf(address ledger.Address) Key {
	var input [len(keyDomain) + len(address)]byte
	copy(input[copy(input[:], keyDomain):], address[:])
	key := Key(sha256.Sum256(input[:]))
	copy(key[:keptBytes], address[:])
	return key
}

// lead is the start of the key, as a number.
func (k *Key) lead() uint64 { return binary.BigEndian.Uint64(k[:]) }

func (k *Key) counter() Key { return Key(ledger.Row(*k).FeedCounter()) }

// compareKeys tries the first eight bytes as a number, which nearly always decides.
func compareKeys(a, b *Key) int {
	if order := cmp.Compare(a.lead(), b.lead()); order != 0 {
		return order
	}
	return bytes.Compare(a[:], b[:])
}
