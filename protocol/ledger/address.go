package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

const (
	addressPrefix = "larch"
	addressChars  = 64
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
func ParseAddress(text string) (Address, error) {
	if len(text) != addressChars {
		return Address{}, fmt.Errorf("%w: want %d characters starting %s1, got %d", ErrBadAddress, addressChars, addressPrefix, len(text))
	}
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil {
		// The library's message suggests the checksum that would fit, and a "repaired" typing error loses money.
		return Address{}, fmt.Errorf("%w: its checksum does not match; look for a typing error", ErrBadAddress)
	}
	if prefix != addressPrefix || version != bech32.VersionM {
		return Address{}, fmt.Errorf("%w: want bech32m with the prefix %q", ErrBadAddress, addressPrefix)
	}
	key, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil || len(key) != len(Address{}) {
		return Address{}, fmt.Errorf("%w: it does not hold a 32-byte key", ErrBadAddress)
	}
	return Address(key), nil
}

// Reserved reports whether a is one of the accounts that may never be a payer.
func (a Address) Reserved() bool { return a == StakingAccount || a == BurnAccount }

func (a Address) String() string {
	// Neither step can fail on 32 bytes and a fixed prefix.
	groups, _ := bech32.ConvertBits(a[:], 8, 5, true)
	text, _ := bech32.EncodeM(addressPrefix, groups)
	return text
}

// MarshalText writes bech32m.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText reads bech32m.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
