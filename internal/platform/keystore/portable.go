package keystore

import (
	"crypto/ed25519"
	"errors"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Sealed is a validator's key under a password. As JSON it is an EIP-2335 keystore.
type Sealed struct{ file }

// Seal encrypts keys, in their order.
func Seal(keys []*bls.SecretKey, password string, cost Cost) ([]Sealed, error) {
	kdf := newKDF(cost)
	stretched, err := stretch(kdf, textOf(password))
	if err != nil {
		return nil, err
	}
	all := make([]Sealed, len(keys))
	for i, key := range keys {
		f, err := seal(key, kdf, stretched)
		if err != nil {
			return nil, err
		}
		all[i] = Sealed{*f}
	}
	return all, nil
}

// Open decrypts keys, in their order.
func Open(all []Sealed, password string) ([]*bls.SecretKey, error) {
	keys := make([]*bls.SecretKey, len(all))
	o := newOpener()
	for i, sealed := range all {
		stretched, err := o.keyTo(&sealed.Crypto, password)
		if err != nil {
			return nil, err
		}
		if keys[i], err = sealed.open(stretched); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// Account is an account's key under a password. It encodes as JSON, with the address in the clear.
type Account struct {
	Address ledger.Address `json:"address"`
	Crypto  box            `json:"crypto"`
}

// SealAccount encrypts the Ed25519 seed of an account.
func SealAccount(seed [32]byte, password string, cost Cost) (Account, error) {
	kdf := newKDF(cost)
	stretched, err := stretch(kdf, textOf(password))
	if err != nil {
		return Account{}, err
	}
	sealed, err := newBox(seed[:], kdf, stretched)
	return Account{Address: addressOf(seed[:]), Crypto: sealed}, err
}

// Open returns the seed.
func (a Account) Open(password string) (seed [32]byte, err error) {
	stretched, err := newOpener().keyTo(&a.Crypto, password)
	if err != nil {
		return seed, err
	}
	secret, err := a.Crypto.open(stretched)
	if err != nil {
		return seed, err
	}
	if len(secret) != len(seed) || addressOf(secret) != a.Address {
		return seed, errors.New("its secret does not match its address; restore it from a backup")
	}
	return [32]byte(secret), nil
}

func addressOf(seed []byte) ledger.Address {
	return ledger.Address(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:])
}
