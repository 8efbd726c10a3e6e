// Package networktest signs network files for tests.
package networktest

import (
	"crypto/ed25519"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Key returns the same key for the same number.
func Key(n byte) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{'n', 'e', 't', n}
	return ed25519.NewKeyFromSeed(seed[:])
}

// Signers names keys by their numbers.
func Signers(needed int, keys ...byte) network.Signers {
	signers := network.Signers{Needed: needed}
	for _, n := range keys {
		signers.Keys = append(signers.Keys, ledger.AddressOf(Key(n)))
	}
	return signers
}

// Sign gives a file the next number, names key 0 as its only signer, and signs it. It returns the same file.
func Sign(file *network.File) *network.File {
	file.Sequence, file.Signers = file.Sequence+1, Signers(1, 0)
	return SignedBy(file, 0)
}

// SignedBy replaces a file's signatures with those of some keys, and returns the same file.
func SignedBy(file *network.File, keys ...byte) *network.File {
	file.Signatures = nil
	for _, n := range keys {
		file.Sign(Key(n))
	}
	return file
}

// Beacon returns a beacon genesis that a file may hold, though its validators cannot sign.
func Beacon(timeMs uint64, validators int) *network.Beacon {
	genesis := &network.Beacon{TimeMs: timeMs, Rules: network.DefaultRules()}
	for i := range validators {
		key := bls.PublicKey{byte(i), byte(i >> 8), byte(i >> 16)}
		genesis.Validators = append(genesis.Validators, network.Validator{Key: key, Stake: genesis.MinStake})
	}
	return genesis
}
