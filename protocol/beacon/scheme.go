package beacon

import (
	"errors"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ErrBadSignature marks a vote, block or reveal that its signers did not sign.
var ErrBadSignature = errors.New("bad signature")

// Scheme checks signatures. Nodes and clients use [BLS]; a simulation brings something cheaper.
type Scheme interface {
	// SignedBy reports whether key signed root.
	SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool
	// SignedByAll reports whether exactly these members signed root. The bitmap fits the committee.
	SignedByAll(committee *Committee, signers Bitmap, root wire.Hash, signature bls.Signature) bool
}

// BLS is the real [Scheme].
type BLS struct{}

// SignedBy implements [Scheme].
func (BLS) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return key.Verify(root[:], signature)
}

// SignedByAll implements [Scheme].
func (BLS) SignedByAll(committee *Committee, signers Bitmap, root wire.Hash, signature bls.Signature) bool {
	keys, err := committee.Keys()
	if err != nil {
		return false
	}
	// A certificate lacks a third of the keys at most, so it is quicker to take those from the sum of all.
	most := 2*signers.Count() > len(keys) && committee.allKeys != nil
	picked := make([]*bls.ParsedKey, 0, len(keys)/2)
	for i, key := range keys {
		if signers.Has(i) != most {
			picked = append(picked, key)
		}
	}
	sum := bls.AggregateKeys(picked)
	if most {
		sum = committee.allKeys().Without(sum)
	}
	return sum.Verify(root[:], signature)
}

// ID names one launch of the beacon chain on one network. Every signature of a validator covers it,
// but for the deposit's proof, which is older. So if a beacon chain is abandoned and begun again,
// what was signed on the first can be neither replayed nor punished on the second.
//
// It leaves out the threshold and the pin, which may change while the chain runs.
type ID wire.Hash

// NewID returns the id of the beacon chain that a genesis begins.
func NewID(chainID wire.Hash, genesis *network.Beacon) ID {
	hash := genesis.Hash()
	return ID(wire.Sum("larchmont/beacon-id/v1", chainID[:], hash[:]))
}

// IDOf is zero if the file has no beacon genesis.
func IDOf(file *network.File) ID {
	if file.Beacon() == nil {
		return ID{}
	}
	return NewID(file.ChainID(), file.Beacon())
}

// Checker verifies what was signed for one beacon chain.
type Checker struct {
	BeaconID ID
	Scheme   Scheme
}

// NewChecker returns the checker of real signatures.
func NewChecker(id ID) Checker { return Checker{BeaconID: id, Scheme: BLS{}} }
