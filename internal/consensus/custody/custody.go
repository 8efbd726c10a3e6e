// Package custody is the one way to the validators' secrets. They lie in the node, in a [Keyring], or in another process,
// which package signer reaches.
package custody

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A Message is something that validators sign: a vote's statement, a header, a compact block, a host's claim,
// a [Reveal] or a [Life].
type Message interface {
	Root(id beacon.ID) wire.Hash
}

// Reveal is a proposer's share in the next seed.
type Reveal struct{ Duty beacon.Duty }

// Root returns the bytes that are signed.
func (r Reveal) Root(id beacon.ID) wire.Hash { return beacon.RevealRoot(id, r.Duty) }

// Life is a sign of life, with the list that its signers are picked from.
type Life struct {
	Ready bool
	List  *beacon.Committee
}

// Root returns the bytes that are signed.
func (l Life) Root(id beacon.ID) wire.Hash {
	return (&beacon.SignOfLife{Ready: l.Ready}).Root(id, l.List)
}

// A Signer signs for a fixed set of keys, on one beacon chain. It is safe for concurrent use.
type Signer interface {
	// Keys returns the public keys, which must not be changed.
	Keys() []bls.PublicKey
	// Standby reports whether the keys are signing for another node, or out of reach. Sign then fails at once.
	Standby() bool
	// Sign returns the aggregate of some keys' signatures. It may wait for a network and a disk.
	Sign(ctx context.Context, message Message, keys ...bls.PublicKey) (bls.Signature, error)
}

// A Keyring is a [Signer] that holds the secrets. It signs whatever it is given, so its caller keeps the signing record.
type Keyring struct {
	beaconID beacon.ID
	keys     []bls.PublicKey
	secrets  map[bls.PublicKey]*bls.SecretKey
	// voters is the last group of several keys that signed. It is the same for nearly every vote of an era.
	voters atomic.Pointer[group]
}

type group struct {
	keys []bls.PublicKey
	sum  *bls.SecretKey
}

// NewKeyring returns a signer for some secrets.
func NewKeyring(beaconID beacon.ID, secrets ...*bls.SecretKey) *Keyring {
	k := &Keyring{beaconID: beaconID, secrets: make(map[bls.PublicKey]*bls.SecretKey, len(secrets))}
	for _, secret := range secrets {
		key := secret.PublicKey()
		k.keys, k.secrets[key] = append(k.keys, key), secret
	}
	return k
}

// Keys implements [Signer].
func (k *Keyring) Keys() []bls.PublicKey { return k.keys }

// Standby implements [Signer].
func (*Keyring) Standby() bool { return false }

// Sign implements [Signer]. It signs once, with the sum of the secrets.
func (k *Keyring) Sign(_ context.Context, message Message, keys ...bls.PublicKey) (bls.Signature, error) {
	signers := k.voters.Load()
	if signers == nil || !slices.Equal(signers.keys, keys) {
		secrets := make([]*bls.SecretKey, len(keys))
		for i, key := range keys {
			if secrets[i] = k.secrets[key]; secrets[i] == nil {
				return bls.Signature{}, fmt.Errorf("there is no secret for the key %s", key)
			}
		}
		if signers = (&group{keys: slices.Clone(keys), sum: bls.SumSecretKeys(secrets)}); len(keys) > 1 {
			k.voters.Store(signers)
		}
	}
	root := message.Root(k.beaconID)
	return signers.sum.Sign(root[:]), nil
}
