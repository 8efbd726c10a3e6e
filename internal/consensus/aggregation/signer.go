package aggregation

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// signer signs as all of a host's validators in one set at once. It is immutable.
type signer struct {
	secrets map[bls.PublicKey]*bls.SecretKey // All that the host has.

	committee *beacon.Committee
	keys      []bls.PublicKey // Those in the set, in rising order.
	members   beacon.Bitmap
	sum       *bls.SecretKey
}

func newSigner(keys []*bls.SecretKey) *signer {
	s := &signer{secrets: make(map[bls.PublicKey]*bls.SecretKey, len(keys))}
	for _, key := range keys {
		s.secrets[key.PublicKey()] = key
	}
	return s
}

// in returns the signer with the same secrets for another set.
func (s *signer) in(committee *beacon.Committee) *signer {
	next := &signer{secrets: s.secrets, committee: committee}
	var active []*bls.SecretKey
	for _, key := range slices.SortedFunc(maps.Keys(s.secrets), directory.CompareKeys) {
		if _, member := committee.Index(key); member {
			next.keys, active = append(next.keys, key), append(active, s.secrets[key])
		}
	}
	next.members, next.sum = committee.Pick(next.keys), bls.SumSecretKeys(active)
	return next
}

// without returns a signer for the same set that leaves some keys out.
func (s *signer) without(keys []bls.PublicKey) *signer {
	if len(keys) == 0 {
		return s
	}
	fewer := &signer{secrets: maps.Clone(s.secrets)}
	for _, key := range keys {
		delete(fewer.secrets, key)
	}
	return fewer.in(s.committee)
}

func (s *signer) vote(beaconID beacon.ID, statement beacon.Statement) (vote beacon.Vote, ours bool) {
	if len(s.keys) == 0 || statement.Position.Era != s.committee.Era {
		return beacon.Vote{}, false
	}
	root := statement.Root(beaconID)
	return beacon.Vote{Statement: statement, Signers: s.members, Signature: s.sum.Sign(root[:])}, true
}
