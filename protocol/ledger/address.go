package ledger

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// An address is written as its start, and then the key and a checksum, five bits to a character.
const (
	addressStart            = "larch1"
	keyChars, checksumChars = 52, 6
	addressChars            = len(addressStart) + keyChars + checksumChars
	alphabet                = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
	// prefixRemainder is the state of the checksum once it has taken in the prefix, "larch".
	prefixRemainder = 0x2c1f5d2
	bech32mConstant = 0x2bc830a3
)

// ErrBadAddress marks text that is not an address.
var ErrBadAddress = errors.New("bad address")

// Address names an account. It is the Ed25519 public key that may spend from it.
type Address [ed25519.PublicKeySize]byte

// The two accounts that nobody owns. Their bytes spell their purpose and are not curve points:
// under ZIP-215 anyone could sign for a small-order point, such as the tempting all-zero address.
var (
	StakingAccount = Address([]byte("larchmont/account/staking/v1/003"))
	BurnAccount    = Address([]byte("larchmont/account/burnt/v1/00000"))
)

// AddressOf returns the account that key spends from.
func AddressOf(key ed25519.PrivateKey) Address { return Address(key[ed25519.SeedSize:]) }

// ParseAddress reads the bech32m form, whose checksum catches typing errors.
func ParseAddress(text string) (address Address, err error) {
	err = address.UnmarshalText([]byte(text))
	return address, err
}

// Reserved reports whether a is one of the accounts that may never be a payer.
func (a Address) Reserved() bool { return a == StakingAccount || a == BurnAccount }

func (a Address) String() string {
	text := a.text()
	return string(text[:])
}

// MarshalText writes bech32m.
func (a Address) MarshalText() ([]byte, error) {
	text := a.text()
	return text[:], nil
}

// UnmarshalText reads bech32m, in lower case or wholly in upper case. Its error never suggests the checksum
// that would fit, because a "repaired" typing error loses money.
func (a *Address) UnmarshalText(text []byte) error {
	if len(text) != addressChars {
		return fmt.Errorf("%w: want %d characters starting %s, got %d",
			ErrBadAddress, addressChars, addressStart, len(text))
	}
	if text[0] == 'L' && bytes.Equal(text, bytes.ToUpper(text)) {
		text = bytes.ToLower(text)
	}
	if !bytes.HasPrefix(text, []byte(addressStart)) {
		return fmt.Errorf("%w: want bech32m starting %s", ErrBadAddress, addressStart)
	}
	var key [len(a) + 8]byte
	var bits uint64
	var remainder uint32
	var all byte
	for place, char := range (*[keyChars + checksumChars]byte)(text[len(addressStart):]) {
		group := groupOfChar[char]
		all, bits, remainder = all|group, bits<<5|uint64(group), remainder^checksumTerms[place][group&31]
		if place&7 == 7 { // Eight groups make five bytes.
			binary.BigEndian.PutUint64(key[place>>3*5:], bits<<24)
		}
	}
	if padding := key[len(a)] >> 4; all >= byte(len(alphabet)) || padding != 0 || remainder != bech32mConstant {
		return fmt.Errorf("%w: its checksum does not match; look for a typing error", ErrBadAddress)
	}
	*a = Address(key[:])
	return nil
}

// addressGroups are the five bits of each character after an address's start.
type addressGroups [keyChars + checksumChars]byte

// groupOfChar is 255 for a character that is not in the alphabet.
var groupOfChar = func() (groups [256]byte) {
	for char := range groups {
		groups[char] = byte(strings.IndexByte(alphabet, byte(char)))
	}
	return groups
}()

// The checksum is linear, so it is the exclusive or of one term for each group's place and value. The first place's
// terms include that of the prefix. Unlike the steps of a long division, the look-ups do not wait for each other.
var checksumTerms = func() (terms [len(addressGroups{})][len(alphabet)]uint32) {
	for place := range terms {
		for group := range terms[place] {
			var r uint32
			if place == 0 {
				r = prefixRemainder
			}
			for next, left := uint32(group), len(terms)-place; left > 0; next, left = 0, left-1 {
				top := r >> 25
				r = r&(1<<25-1)<<5 ^ next ^ -(top&1)&0x3b6a57b2 ^ -(top>>1&1)&0x26508e6d ^
					-(top>>2&1)&0x1ea119fa ^ -(top>>3&1)&0x3d4233dd ^ -(top>>4)&0x2a1462b3
			}
			terms[place][group] = r
		}
	}
	return terms
}()

func (g *addressGroups) remainder() (r uint32) {
	for place, group := range g {
		r ^= checksumTerms[place][group&31]
	}
	return r
}

// text is bech32m (BIP 350) for our one prefix and length. A general library took several times as long, and
// two addresses are read for each transfer that is sent. The tests hold this to that library.
func (a Address) text() (text [addressChars]byte) {
	var groups addressGroups
	var pending, bits, filled uint
	for _, b := range a {
		for pending, bits = pending<<8|uint(b), bits+8; bits >= 5; filled++ {
			bits -= 5
			groups[filled] = byte(pending>>bits) & 31
		}
	}
	groups[filled] = byte(pending<<(5-bits)) & 31
	remainder := groups.remainder()
	for i := range checksumChars {
		groups[keyChars+i] = byte((remainder^bech32mConstant)>>(5*(checksumChars-1-i))) & 31
	}
	copy(text[:], addressStart)
	for i, group := range groups {
		text[len(addressStart)+i] = alphabet[group]
	}
	return text
}
