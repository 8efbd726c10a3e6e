package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ForRun returns a verifier for some blocks, parents first, that spends less on each.
//
// It takes a quorum's word for the reveals, signs of life and closings in a certified block and its ancestors:
// their hashes cover those, and nobody notarizes a chain unchecked. That word is the vote given, if
// it certifies the last block, and otherwise the last certificate that the blocks carry. No hash
// covers a proposer's signature, so those are still verified, all together.
func (v *Verifier) ForRun(blocks []*beacon.Block, given *VerifiedVote) *Verifier {
	changed := *v
	v.checker.ExpectProposals(blocks)
	namesTheLast := given != nil && len(blocks) > 0 && given.vote.Statement.Block == blocks[len(blocks)-1].Header.Hash()
	if namesTheLast && given.vouches() {
		changed.vouched, changed.vouchingEra = chainTo(given.vote.Statement.Block, blocks), given.committee.Era
		return &changed
	}
	for i, block := range slices.Backward(blocks) {
		certificate := block.Certificate()
		if certificate == nil {
			continue
		}
		if _, err := v.Committee(certificate.Statement.Position.Era); err != nil {
			continue
		}
		if chain := chainTo(certificate.Statement.Block, blocks[:i]); len(chain) > 0 {
			if carried, err := v.Vote(certificate); err == nil && carried.vouches() {
				changed.vouched, changed.vouchingEra = chain, carried.committee.Era
			}
		}
		break
	}
	return &changed
}

// vouches reports whether the vote shows that a quorum has checked its block's chain.
func (v VerifiedVote) vouches() bool {
	return v.vote.Statement.Kind != beacon.Here && v.committee.IsQuorum(v.vote.Signers)
}

// chainTo picks a block and its ancestors out of some that come parents first.
func chainTo(hash wire.Hash, blocks []*beacon.Block) map[wire.Hash]bool {
	chain := map[wire.Hash]bool{}
	for _, block := range slices.Backward(blocks) {
		if block.Header.Hash() == hash {
			chain[hash], hash = true, block.Header.Parent
		}
	}
	return chain
}
