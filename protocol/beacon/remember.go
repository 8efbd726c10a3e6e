package beacon

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rememberedMax is several of the longest runs of blocks that a peer sends.
const rememberedMax = 2048

// remembering is [BLS] for a node, which meets a signature more than once: in a compact block and then in the whole
// one, or in a certificate and then in the block that carries it. It keeps only checks that passed.
type remembering struct {
	BLS
	passed *lru.Cache[wire.Hash, struct{}]
}

// NewRememberingChecker is [NewChecker] with a memory of the last few thousand good signatures, which its copies share.
// It gives the same answers.
func NewRememberingChecker(id ID) Checker {
	passed, _ := lru.New[wire.Hash, struct{}](rememberedMax) // It fails only for a size below 1.
	return Checker{BeaconID: id, Scheme: remembering{passed: passed}}
}

func (r remembering) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	name := nameOf(bls.Claim{Key: key, Message: root[:], Signature: signature})
	return r.once(name, func() bool { return r.BLS.SignedBy(key, root, signature) })
}

func (r remembering) SignedByAll(committee *Committee, signers Bitmap, root wire.Hash, signature bls.Signature) bool {
	set := committee.Hash()
	name := wire.Sum("larchmont/signed-by-all", set[:], root[:], signature[:], signers)
	return r.once(name, func() bool { return r.BLS.SignedByAll(committee, signers, root, signature) })
}

func nameOf(claim bls.Claim) wire.Hash {
	return wire.Sum("larchmont/signed-by-one", claim.Key[:], claim.Signature[:], claim.Message)
}

func (r remembering) once(name wire.Hash, check func() bool) bool {
	if r.passed.Contains(name) {
		return true
	}
	passes := check()
	if passes {
		r.passed.Add(name, struct{}{})
	}
	return passes
}

// ExpectProposals verifies the proposers' signatures of some blocks together, so that a checker which remembers need
// not do so for each. No answer changes: if one is false, none is remembered.
func (c Checker) ExpectProposals(blocks []*Block) {
	claims := make([]bls.Claim, len(blocks))
	for i, block := range blocks {
		claims[i] = claimOf(block, block.Header.Root(c.BeaconID), block.Signature)
	}
	c.expect(claims)
}

// ExpectGossip is [Checker.ExpectProposals] for all that the proposer of one gossiped block has signed.
func (c Checker) ExpectGossip(compact *CompactBlock) {
	block := &compact.Block
	claims := []bls.Claim{
		claimOf(block, block.Header.Root(c.BeaconID), block.Signature),
		claimOf(block, RevealRoot(c.BeaconID, block.Header.Duty()), block.Body.Reveal),
	}
	if !compact.Whole() {
		claims = append(claims, claimOf(block, compact.Root(c.BeaconID), compact.Seal))
	}
	c.expect(claims)
}

func claimOf(block *Block, root wire.Hash, signature bls.Signature) bls.Claim {
	return bls.Claim{Key: block.Header.Proposer, Message: root[:], Signature: signature}
}

func (c Checker) expect(claims []bls.Claim) {
	r, remembers := c.Scheme.(remembering)
	if !remembers {
		return
	}
	claims = slices.DeleteFunc(claims, func(claim bls.Claim) bool { return r.passed.Contains(nameOf(claim)) })
	if len(claims) > 1 && bls.VerifyAll(claims) {
		for _, claim := range claims {
			r.passed.Add(nameOf(claim), struct{}{})
		}
	}
}
