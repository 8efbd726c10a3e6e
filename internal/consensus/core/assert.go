package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// assert stops the node, in production too. It is for what no peer's input can make false, so a failure
// is a bug in this package, and a validator that went on might be slashed or call the wrong block final.
func assert(holds bool, invariant string) {
	if !holds {
		panic("core: it no longer holds that " + invariant)
	}
}

// assertStep checks a step's result by another path than the rules that produced it, before the driver
// sees any of it. It is given the position and the finalized block that the step began with.
func (c *Core) assertStep(position beacon.Position, finalized *node) {
	assert(!c.certificates.position.Less(position), "the position never falls")
	assert(c.tree.nodes[c.head.hash] == c.head, "the head is the finalized block or a descendant")
	if save := &c.out.Save; c.tree.root != finalized {
		assert(c.tree.root.header.Height > finalized.header.Height, "finality only advances")
		assert(save.Finality != nil && save.Sync, "a block is final on disk before anyone hears so")
	}
	c.out.assertRecorded()
}

// assertRecorded checks that no crash can make the node forget a signature that this output asks for
// (rule 8, "The disk comes first").
func (o *Output) assertRecorded() {
	safety := o.Save.Safety
	durable := safety != nil && o.Save.Sync
	for _, action := range o.Then {
		switch a := action.(type) {
		case Publish:
			assert(durable, "our own block's turn is recorded before the block is sent")
		case Sign:
			if a.Again || a.Statement.Kind == beacon.Here && !a.Waiver {
				continue // The one was recorded when first cast, and the other can conflict with nothing.
			}
			assert(durable && safety.covers(a.Statement), "a vote is recorded before it is signed")
		}
	}
}

// covers reports whether a node that restarts from this record cannot contradict a vote.
func (s *Safety) covers(vote beacon.Statement) bool {
	if vote.Kind == beacon.Finalize {
		return vote.Position.Less(s.Position) // It will never notarize in that round again.
	}
	if vote.Kind == beacon.Here {
		return vote.Position == s.Position && slices.Contains(s.Notarized, waived)
	}
	return vote.Position == s.Position && slices.Contains(s.Notarized, beacon.Ref{Slot: vote.Slot, Hash: vote.Block})
}
