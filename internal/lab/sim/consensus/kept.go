package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file checks that a notarized block which the chain may need is on an honest disk (rule 15, "Limits").
//
// A block counts as notarized as soon as the attackers' votes could make it so, since they may keep the certificate to
// themselves. The chain may need it until an honest disk has a valid block of a later position. So only the highest
// position with such blocks matters: their chains go past all the lower ones.

// noteNotarize counts an honest vote.
func (a *audit) noteNotarize(n *node, opener *beacon.Block) {
	hash, position := opener.Header.Hash(), opener.Header.Position
	committee := a.sets[position.Era]
	a.backers[hash] = a.backers[hash].Union(committee.Pick(n.keys))
	signers := a.backers[hash]
	for _, other := range a.w.nodes {
		if other.conduct.attacks() {
			signers = signers.Union(committee.Pick(other.keys))
		}
	}
	if 3*committee.Stake(signers) < 2*committee.Total() || position.Less(a.neededAt) || slices.Contains(a.needed, hash) {
		return
	}
	if position != a.neededAt {
		a.needed, a.neededAt = nil, position
	}
	a.needed = append(a.needed, hash)
}

// kept follows every step that writes to a disk.
func (a *audit) kept() {
	onHonestDisk := func(hash wire.Hash) bool {
		return slices.ContainsFunc(a.w.nodes, func(n *node) bool { return !n.conduct.attacks() && n.disk.holdsChain(hash) })
	}
	for _, hash := range a.needed {
		if onHonestDisk(hash) {
			continue
		}
		for later, block := range a.blocks {
			if a.neededAt.Less(block.Header.Position) && a.valid(block) && onHonestDisk(later) {
				a.needed = nil
				return
			}
		}
		a.fail("kept", "block %s may be notarized at %s, and no honest disk has it", a.blocks[hash].Header.Ref(), a.neededAt)
	}
}

func (a *audit) valid(block *beacon.Block) bool {
	return block.Header.Payload.IsZero() || a.w.ledger.sound(block.Header.Payload)
}

// holdsChain reports whether a disk has a block, and its ancestors back to the finalized one.
func (d *disk) holdsChain(hash wire.Hash) bool {
	s, found := d.blocks[hash]
	for found && s.Header.Height > d.checkpoint.Header.Height+1 {
		s, found = d.blocks[s.Header.Parent]
	}
	return found
}
