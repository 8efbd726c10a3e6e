package beacon

import (
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ForProposals verifies the proposers' signatures of some blocks together, and returns a checker that
// need not do so again. If one is false, or the scheme is not [BLS], it returns c: no answer changes.
func (c Checker) ForProposals(blocks []*Block) Checker {
	if c.Scheme != (BLS{}) || len(blocks) < 2 {
		return c
	}
	claims, known := make([]bls.Claim, len(blocks)), make(map[signing]bool, len(blocks))
	for i, block := range blocks {
		root := block.Header.Root(c.BeaconID)
		claims[i] = bls.Claim{Key: block.Header.Proposer, Message: root[:], Signature: block.Signature}
		known[signing{block.Header.Proposer, root, block.Signature}] = true
	}
	if bls.VerifyAll(claims) {
		c.Scheme = forewarned{known: known}
	}
	return c
}

type signing struct {
	key       bls.PublicKey
	root      wire.Hash
	signature bls.Signature
}

// forewarned is [BLS] with some signatures known to be good.
type forewarned struct {
	BLS
	known map[signing]bool
}

func (f forewarned) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return f.known[signing{key, root, signature}] || f.BLS.SignedBy(key, root, signature)
}
